# Importing an export renewed an expired mark

- **Found** by reading. `mark_invalid` said only whether a tick or an import had set the price, and not its age. The documented `export`, then `import`, made a dead feed's price valid for 12 more hours.
- **Cause:** A mark's age is on its partition's clock, which only a processor can read.
- **Fix:** The export reads that clock once for each partition, and applies the processors' rule. If a partition runs no update, the remaining marks are exported as invalid.
- **What remains:** A mark that is still valid starts its age again.
- **Test:** `CutoffAndStatementTest.importOfExportKeepsExpiredMarkInvalid`.
