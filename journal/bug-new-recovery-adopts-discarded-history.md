# `accept-loss` continued a history that a restore had discarded

- **Found by:** independent model-run testing of the operator's tools.
- **Symptom:** One owner's directory was not emptied at a restore. After a later loss of one disk, it took part in `accept-loss`, and 18 of
  24 books had a quantity of 21 instead of 301.
- **Cause:** The recovery of the voters ranked the ballots of two histories, and erased the lineage.
- **Fix:** It refuses, and names both groups, unless every member's committed state has led to the newest one. It keeps the lineage up to that state.
- **What remains:** Absent voters may have committed any later version, so those pass unchecked. A member of a discarded history with a higher
  version therefore joins if it starts after the recovery. No partition names it, but a further `accept-loss` could take its logs while it still has them.
- **Cost:** One number in each recovery report.
- **Test:** `RestoreDetectionTest.recoveryOfVotersKeepsOutMemberOfDiscardedHistory`.
