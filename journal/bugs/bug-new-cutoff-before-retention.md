# An import's cutoff was checked against the default retention

- **Found** by reading. With a retention below 7 days, `import --as-of` could name a time whose later executions had expired, and the position lacked them.
- **Fix:** The command reads the retention in force from the catalog, since `catalog set-retention` changes it under running members. It checks again before it resumes the books.
  A statement's start had the same constant, and now uses the model's retention.
- **What remains:** Executions that expired before a retention was lengthened are not noticed, unless a later page of the position's log is left.
- **Tests:** `CutoffAndStatementTest.cutoffMustBeWithinRetentionOfCluster`, `StatementTest.statementStartsAtCursorWhileTradesAreRetained`.
