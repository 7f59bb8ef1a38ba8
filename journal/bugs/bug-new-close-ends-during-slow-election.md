# N134: a `close` ended without its handover during a slow election

- **Found by:** model-run checks of [another fix](bug-new-slow-joiner-endless-handoff.md) on real processes.
- **Symptom:** One of three hosts had syncs of 150 ms. A healthy member's `close` sometimes returned after 2.3 s instead of 7 to 8 s. The member kept
  its primary roles, so updates paused for 2.9 s, and 111 to 396 failed.
- **Cause:** The member was the coordinator. It gave up its vote first, and the other two had to elect a successor. A vote takes two syncs, and the election
  timeout starts at 50 ms and grows by half in each round, so that took over 1 s. `Departure` took 1 s without a coordinator to mean that none would come.
- **Fix:** A leaving member keeps waiting while a majority of the recorded voters answers its heartbeats (`VoterReplies`). That also covers a
  coordinator's crash during another member's leave.
- **Cost:** If those voters cannot elect, as with stuck disks, `close` takes `leave_timeout` and ends as `FAILED`, instead of returning after 1 s.
- **What remained:** With such a disk the handover took 7 to 10 s, near the default `leave_timeout`. See [O107](bug-o107-slow-disks-delay-elections.md).
- **Test:** The two cases with `SlowElection` in `DepartureTest` fail without the fix. On real processes, the coordinator's `close` ended early in 2 of 4 runs
  before the fix, and in 0 of 4 after it, where no update failed.
