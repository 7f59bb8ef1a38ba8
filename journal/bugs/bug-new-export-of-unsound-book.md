# An export did not mark a book that was unreconciled or half replaced

**Found by.** Independent, model-run testing, as an untried lead.

**Symptom.** By reading: another cluster that imports the export as of its time loses the fills that were missing. `export` printed no time.

**Cause.** A suspension counted as an open order, but an expired lease and an accepted loss write no row. Nothing told half of a replacement from a book's state, so importing the export with `--overwrite` ended the suspension.

**Fix.** The export asks each book's primary. An unreconciled book counts as having open orders, so another cluster halts it, and its own accepts it while it is still unreconciled. A book that an import has suspended is exported as halted,
which its own cluster refuses. Refusing the export was rejected, because it may be the last way to save the rows. The export prints its start.

**Cost.** One update for each book.

**Test.** `ExportStateTest.exportOfHalfReplacedBookCannotEndItsImport`, `otherClusterHaltsBookWhoseLeaseHadExpired`.
