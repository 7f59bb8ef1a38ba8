# `awaitVersion` did not make the standby take over

- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** With the writer paused, the wait took 265 to 308 ms, as without a standby.
- **Cause:** The stall was reported only once the copy had the version, which a paused writer's never has.
- **Fix:** Opening a view reports it, which covers scans too.
- **Test:** `HostCopyTest.versionWaitMakesStandbyTakeOver` (289 ms before the fix). The script's median is 140 ms.
