# After one disk stall under load, a member never got a replica or a vote again

- **Found by:** independent model-run testing of the core, with real processes.
- **Symptom:** At 14 MB/s, one of three hosts did not sync for 6 s. It then had no role and reported no problem, and a later crash of
  another host stopped the cluster. Nothing was lost.
- **Cause:** Since the fix of [bug 80](bug-080-damaged-synced-end.md), the ring's backlog includes the records that were not reported as saved.
  Only a member with an assignment reported them. With over 24 MiB left, it stayed stalled, and so got no assignment. Its checkpoints also
  stopped at 8 MiB. No release has this bug.
- **Fix:** A member without an assignment reports its saved records too.
- **Rejected:** Calling `flush`. With `process_crash`, that lets the log have an unsynced end, so a power loss would make the replicas
  of a member incomplete that has only started.
- **Cost:** None measured.
- **Test:** `StorageFaultCasesTest.memberWhoseRingFilledDuringStallRegainsItsRoles`.
