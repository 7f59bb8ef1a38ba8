# A moment of full shared memory disqualified a process as the writer for good

- **State:** Fixed.
- **Found by:** independent, model-run review of release 0.4, and then reproduced on real processes.
- **How it showed:** A file filled the tmpfs of a host with four members for 8 s. If the standby was killed meanwhile, the host had none 40 s after the file's deletion. If the copy had to grow, all four kept private copies.
- **Cause:** No transition led back from the withdrawal.
- **Fix:** `SharedMemoryShortage` replaces the flag. It reads the free space once a second, and ends when 1.25 copies fit. The process is then a candidate again, and a private copy counts as a vacancy.
  A new copy first checks that its import fits, and prepares pages for the source's allocated bytes instead of its whole length, so deleting rows makes room too.
- **Result:** In the same two runs, the host had a writer and a standby 0.3 and 1.3 s after the deletion.
- **Rejected:** Repeating the attempt on a timer. Each attempt fills the file system up to its reserve, so the leader's next growth can fail. In simulation it also repeated imports without end.
  A timer remains for failures that the free space does not explain, and doubles up to 64 s.
- **Cost:** The process that replaces its private copy forwards its reads during the import, since a member runs one writer. Its siblings keep theirs until the shared one is ready.
- **Test:** `HostCopyTest.hostRegainsStandbyAfterSharedMemoryWasFull`, `hostThatOutgrowsTwoCopiesKeepsOneAndRepeatsNoImport` and `hostWithoutSharedMemoryUsesPrivateCopiesUntilItHasSome`. The last used to start another process after the space had returned; now it needs none.
  Each fails if the shortage never ends, and if it ends without a look at the free space.
