# Bug 214: a refused statement kept its bookings, and doubled a position

**Found by.** Independent, model-run testing.

**Symptom.** A spreadsheet saved an execution id as `7.10025E+11`. The file was refused for omitting the trade, but had booked it again. The correct file then resumed the book with 1,000 instead of 500.

**Cause.** Entries were booked before the omissions were counted. Only live trades that no statement had listed were counted at all, so a file could rename any other one unnoticed.

**Fix.** Every entry first runs through `risk.check_entry`, which is the real booking in a rejected update. `StatementCoverage` then compares the required executions with the listed ones, and only then is anything booked. A file with a new execution must list every stored one in its time range, and so must the next statement where it overlaps a file. The reader also refuses an id with an exponent or a formula. See [the decision](../decisions/order-of-arrival.md).

**Cost.** Two updates for each entry instead of one. A scan of the partition's trades for a file with a new execution, and for the statement after it. A file that has booked a lost trade under a wrong id keeps the venue's statement refused until an import with `--as-of`. A statement that is refused later, for an order's total, has booked its executions; those are all new.

**Test.** `StatementCheckTest.fileThatRenamesBookedTradeBooksNothing` and the four tests after it; `CutoffAndStatementTest.refusesExecutionIdThatSpreadsheetHasRewritten`.
