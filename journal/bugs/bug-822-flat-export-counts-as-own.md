# Another cluster took the export of a flat book for its own

**Found by** independent, model-run testing.

**Symptom.** A book had 400 and sold them. An application created it in a new cluster, which imported the export without `--as-of`. The first statement booked the sale again: -400 for 0.

**Cause.** A cluster's own export gives no cutoff ([219](bug-219-partial-import-replaces-cutoff.md)). An export counted as such for any existing book in which it created no quantity other than 0.

**Fix.** It counts only if the cluster also has the book's executions, by their checksum. An own export of a book that has traded since still gives none, because only a book without trades takes a cutoff.

**Test.** `ExportStateTest.exportOfFlatBookGivesCutoffToBookThatApplicationHasCreated`.
