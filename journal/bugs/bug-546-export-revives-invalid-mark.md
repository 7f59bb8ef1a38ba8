# Importing an export undid a later tick of 0

**Found by** independent, model-run testing.

**Symptom.** After an export, a tick of 0 and the import of that export, an order was `APPLIED` instead of `NO_VALID_MARK`.

**Cause.** A tick of 0 keeps the price, so the comparison found no difference, and the load made the mark valid.

**Fix.** A mark that was invalidated since the export's start stays invalid, and keeps its write time. Without `FILE.marks.json`, any invalidation of the same price stays. `MarkTimes.fileTimeMs` is now an export's start, because copying a file changes its modification time.

**Rejected.** Comparing with the time of the book's oldest exported mark. An imported invalid mark is stored with that time, so a standby's mark would stay invalid through each later export until that oldest mark changed.
So a valid mark of an export replaces another cluster's invalidation that precedes the export.

**Tests.** `ExportStateTest.importOfExportKeepsLaterInvalidationOfMark`; `importOfExportReplacesEarlierInvalidationOfMark` covers the opposite order.
