# Bug 115: a moved container merged two machines into one host

- **Found by:** independent model-run testing of the process environment.
- **Symptom:** `pod-3` had taken the name `pod-1` from its machine. `pod-1` restarted on another machine, the two counted as one
  host, and one crash stopped all partitions.
- **Cause:** An inherited name was kept when its owner appeared on another machine.
- **Fix:** The machine that only inherited the name takes the default name of one of its own members.
- **Rejected:** Making every default name unique for each machine id. Containers with a virtual `boot_id` and the kernel host name
  of their machine would have become separate hosts.
- **Cost:** None.
- **Test:** `HostNamesTest.machineGivesUpTheNameOfContainerThatHasMoved`.
