# A moment of full shared memory disqualifies a process as the writer for good

- **State:** Open.
- **Found by:** independent, model-run review of release 0.4.
- **How it showed:** In simulation, the host had no standby 40 s after the space had returned.
- **Cause:** No transition leads back from the withdrawal.
- **Direction:** Not attempted.
- **Test:** `OpenOutagesTest.hostRegainsStandbyAfterSharedMemoryWasFull` is expected to fail.
