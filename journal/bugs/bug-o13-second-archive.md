# A second archive took records from the first

- **Found by:** independent, model-run testing.
- **Symptom:** Two `audit` commands with different directories each got a part of the records. Records are also dropped if no `audit` runs for 7 days or 1,000,000 records of a book.
- **Cause:** Only a directory was locked, and the cluster did not know its archive.
- **Fix:** The cluster stores its [archive's id](bug-289-audit-after-accept-loss.md), and `audit` refuses another directory unless `--replace-archive` is passed. The dropping has no fix: a bounded memory can keep all records only by refusing orders while nobody archives, as [the decision](../decisions/decision-records.md#when-nobody-archives) shows. The archive and `explain` name each such gap.
- **Cost:** A lost archive needs that option once. A copy of the directory has the same id, and is not detected.
- **Test:** `AuditCommandTest.refusesSecondDirectoryUnlessItReplacesTheFirst`. `KnownOrderIssuesTest.recordThatNobodyHasArchivedIsKept` is expected to fail.
