# A partition waited for a moved replica that had left

- **State:** Fixed (O61).
- **Found by:** Simulation seed 170428 at `c312474c`, through the check that service returns. No answer was wrong.
- **Trace:** Partition 1 has a primary and two backups. One backup's directory is moved at 234 ms, and rejoins as a new node. The primary is killed at 461 ms, before that backup is replaced.
  The moved member leaves for good at 851 ms. The restarted primary and the other backup cannot prove that their logs have the last updates, and name the old node as absent.
- **Cause:** The product, not the fault model. The coordinator removed a leaving member once no partition named its new node id, although one still named its former id, for which only it could answer. It already waited for the former id's vote.
- **Fix:** A leaving member stays while a replica set names either id. No quorum rule changes.
- **Failed attempt:** Counting the former id as a learner too. Such an entry stays for seconds and needs nobody, so `DepartureTest.movedVoterDoesNotAwaitVoteThatNoMemberCanTake` timed out.
- **Test:** `DirectoryCasesTest.recoversAfterMovedReplicaLeavesWhilePrimaryRestarts`. It began the leave before the moved member's admission, unlike the trace, and unlike an application, which has no `Grid` to close yet.
  That is a directory that never returned, so the test now awaits the admission. It still fails without the fix.
