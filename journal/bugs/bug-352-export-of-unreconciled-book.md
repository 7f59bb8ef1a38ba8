# Bug 352: an export did not mark a book that was unreconciled or half replaced

**Found by.** Independent, model-run testing.

**Symptom.** Another cluster that imported the export as of its time lost the fills that were missing, and granted orders on 100 for 900. `export` printed no time.

**Cause.** A suspension counted as an open order, but an expired lease and an accepted loss write no row. Nothing told half of a replacement from a book's state, so importing the export with `--overwrite` ended the suspension.

**Fix.** The export asks each book's primary. An unreconciled book counts as having open orders, so another cluster halts it, and its own accepts it while it is still unreconciled. A book that an import has suspended is exported as halted,
which its own cluster refuses. Refusing the export was rejected, because it may be the last way to save the rows. The export prints its start.

**Cost.** One update for each book. One at a time, they made an export of 2,000 books take 10 to 14 s instead of 4; with 256 in flight it takes 4.3 to 6.3 s, against 4.5 to 4.8.

**Test.** `ExportStateTest.exportOfHalfReplacedBookCannotEndItsImport`, `otherClusterHaltsBookWhoseLeaseHadExpired`.
