# The upgrade from `1d28820` counted as a reboot of every host

**Found by** independent model-run testing of the operator's tools.

**How it showed.** After the documented upgrade, without a reboot, marks of 15 s were invalid. Sells were refused, a late tick was
applied, and a buy passed the limit.

**Cause.** The fix of [bug 11](bug-011-copied-directory-clock.md) changed the node id in clock samples, and two samples had the
same boot only if their node ids were equal too. A change of all addresses draws new node ids, and had the same effect.

**Fix.** The boot id alone decides whether a host has rebooted. Samples of the same node are still preferred. Clones of a running
virtual machine share a boot id but not a clock, so between two node ids a retention counts the lesser of the monotonic and the
wall difference.

**Other options.** Sending the directory's id with each sample would change the protocol, and cover only the upgrade.

**Cost.** None.

**Test.** `PartitionTimeTest.newNodeIdInSameBootIsNoReboot`; `clonedMachineWithSameBootIdAndLongerUptimeExpiresNoRow` guards the fix.
