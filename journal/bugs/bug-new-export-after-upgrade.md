# N46: bugs 37 and 147 still showed through an export after the upgrade

- **Found by:** further independent model-run testing of the operator's commands.
- **Symptom:** An export wrote `has_had_orders=0` for a book of `f4c13b4` that had traded, so a restored book would ignore its exposure
  ([bug 37](bug-037-restored-book-ignores-exposure.md)). And after the advised export and import under a name that `f4c13b4` had completed,
  a repeated `--overwrite` of that name undid the fills again ([bug 147](bug-147-overwrite-after-upgrade.md)).
- **Cause:** Format version 1 has no such flag, and the export read it before any update had migrated the book. A completion without a
  digest was dropped when another import completed its name.
- **Fix:** The export submits the update that migrates such a book (`OrderHistory`). A completion without a digest is kept. Commit `d8646c7`.
- **Cost:** One forwarded read for each traded book without orders; the export fails if it cannot migrate a book. An overwrite under a name
  that `f4c13b4` completed is refused whenever it has that number of positions.
- **Test:** `RepeatedImportTest.exportDetectsOrdersInBookOfFormatVersionOne` and `overwriteThatFormatVersionOneCompletedKeepsFill`.
