# Bug 20: repeated joins during an outage grew the state until the cluster could not start

- **Found by:** independent model-run testing of membership.
- **Symptom:** With 1,024 partitions, each retried join added 24 KB. At 3.79 MB no state could be sent, and neither a restart nor
  `accept-loss` helped.
- **Cause:** Each restart of a replica appended a replica set to every partition, even where none could open, and only an opened
  epoch pruned the list. Receivers dropped messages of 64 fragments, which senders did not check.
- **Fix:** No set is proposed while the earlier ones cannot be fenced ([bug 109](bug-109-unopened-set-blocks-restart.md)). Beyond
  nine proposals, a set is dropped if a later one, other than the newest, has the same directories in the same roles and the same
  live processes: the replies that fence the later set also fence the earlier, so the fencing rule is unchanged. Messages of up to
  16 MiB arrive ([bug 117](bug-117-large-catalog-stops-cluster.md)), so a cluster that has already outgrown the old limit starts
  and is compacted. The coordinator proposes no longer state, and malformed messages are logged.
- **Rejected:** Dropping every set whose primary has reported no opening. It may have opened, and committed updates, just before
  it crashed.
- **Cost:** None.
- **Test:** `OutageCasesTest.repeatedJoinsDuringOutageDoNotGrowTheState`, `AssignmentTest`,
  `ControlFormatTest.largeRecordSurvivesFragmentationAndPacketLoss`.
- **Recovery of a damaged cluster:** in one run, 1d28820 grew a state to 3,792,526 bytes, and the same directories then opened with
  this version and had every row.
