# A joiner with slow syncs caused endless handoffs, and replaced healthy backups

- **Found by:** independent model-run retesting of [an earlier fix](bug-new-slow-disk-backup-never-returns.md), which caused it.
- **Symptom:** After a host with syncs of 200 ms joined under load, one partition got 8 to 10 epochs per second. The joiner replaced a
  healthy backup in 41 to 45 of 60 partitions, so no healthy host was safe to stop.
- **Cause:** `MigrationPlanner` accepted a `SLOW_DISK` learner for every move. It also proposed a member with late saves as the primary,
  which `FailoverPlanner` superseded at once with the old primary.
- **Fix:** `SLOW_DISK` suffices only if the partition lacks a backup or a replica leaves; for the primary role, only if a replica leaves.
  Such learners count against their member's limit of optional copies, but not of urgent ones. A primary outside the target hands over
  to the target's first member that is not slow, if there is one.
- **Failed attempt:** A test with the simulated disk. Its steps take effect at their end, and the joiner took its roles with the fix too,
  presumably because its saves are current after each step. The tests use the fake data plane.
- **Cost:** A member with such a disk gets replicas from rebalancing only when the load pauses, even if all disks are that slow.
- **Lead, by reading only:** `SLOW_DISK` has no limit on how far saves lag. Commits count only saved entries, so the lag loses nothing.
  Storage reports a stall when a write or sync is overdue, or the backlog exceeds 3/4 of the staging ring. No further limit was added.
- **Found on the way:** [A `close` beside a slow disk could end before its handover](bug-new-close-ends-during-slow-election.md).
- **Test:** `SlowJoinerTest`; two of its three cases fail without the fix. In 3 of 3 runs of real processes, the steady state had no new
  epoch, and every host was safe to stop. The earlier bug's script passed 6 of 6 runs, and 1 of 1 with four slow hosts.
