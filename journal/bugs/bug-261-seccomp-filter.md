# A common systemd filter killed a member

- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** Under `SystemCallFilter=~@resources`, the process ended with `SIGSYS` at its join.
- **Cause:** Each member set its threads' cores, priority and time slice, and expected an error at worst.
- **Fix:** It sets cores and priority only if they differ from the process's, and under any seccomp filter requests no time slice.
- **Cost:** Containers with a filter that allows the call lose the short time slice of Linux 6.12. That was not measured. No call tells what a filter would do, short of trying it in a child process.
- **Test:** `RestrictedProcessTest.memberRunsUnderFilterThatKillsAtSchedulingCalls` installs a real filter; the script passes too.
