# `accept-loss` continued a history that a restore had discarded

- **Found by:** independent model-run testing of the operator's tools.
- **Symptom:** One owner's directory was not emptied at a restore. After a later loss of one disk, it took part in `accept-loss`, and 18 of
  24 books had a quantity of 21 instead of 301.
- **Cause:** The recovery of the voters ranked the ballots of two histories, and erased the lineage.
- **Fix:** It refuses, and names both groups, unless every member's committed state has led to the newest one. It keeps the lineage up to that state.
- **Wrong guess:** Absent voters may have committed any later version, so the coordinator cannot check those. That seemed harmless, since no
  partition names such a member. On real processes, one joined after the recovery, and 1 of 24 books then had the discarded quantity.
- **Second fix:** The member itself checks that its lineage includes the state that the recovery continued, and ends otherwise. It does not stop the cluster.
- **Cost:** One number in each recovery report.
- **Test:** `RestoreDetectionTest.recoveryOfVotersKeepsOutMemberOfDiscardedHistory`.
- **What remains:** If the recovery directly follows the restore, it continues a state that the member knows, and the member joins. Independent
  model-run testing saw that once on real processes, with all 24 books correct. The manual states the limit.
