# Bug 112: a leave that timed out reported `CLOSED`, and left partitions unavailable

- **Found by:** independent model-run testing of membership.
- **Symptom:** Three of six idle hosts closed together with 1,024 partitions. `close` returned after `leave_timeout`, and about
  150 partitions stayed unavailable.
- **Cause:** A member took part in at most 4 copies and 8 handoffs at a time, however small the partitions, and each round takes
  two commits. The timeout counted as a complete leave.
- **Fix:** Both limits grow with the partition count. A member that still holds replicas at `leave_timeout` terminates with an
  error; see [bug 6](bug-006-stop-on-full-disk.md).
- **Cost:** With many partitions, more of them pause at once during a leave.
- **Test:** `RestartTest.halfOfTheHostsHandOverManyPartitionsAsFastAsFew`.
