# Bug 341: the upgrade's partial import dropped the earlier gateway's fills

**Found by.** Independent, model-run testing.

**Symptom.** 100 instead of 900 in a reconciled book.

**Cause.** Only the book's cutoff showed that an import had replaced what release 0.1 or 0.2 had booked.

**Fix.** `StoredExecutions.isReplaced` asks for the position's cutoff.

**Cost.** None.

**Test.** `BookUpgradeTest.booksStoredTradeAgainIfPartialImportHasReplacedIt`.
