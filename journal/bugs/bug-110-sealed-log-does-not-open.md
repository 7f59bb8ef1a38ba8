# Bug 110: a backup's sealed log did not open its partition

- **Found by:** independent model-run testing of membership.
- **Symptom:** After `stop`, one of three owners restarted. The partitions of which it was a backup stayed unavailable.
- **Cause:** The planner did not know of seals, and proposed nothing without the primary or all backups.
- **Fix:** That of [bug 109](bug-109-unopened-set-blocks-restart.md).
- **Rejected:** Recording the seals in the cluster state. It would not cover directories of earlier releases, or say which replica
  has the seal.
- **Cost:** As for bug 109.
- **Test:** `OutageCasesTest.anyOneSealedLogOpensItsPartition`.
