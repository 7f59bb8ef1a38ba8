# After the upgrade, adding a book to a completed file of flat books erased the day's positions

- **Found by:** a model-run repetition of [that case](bug-new-book-added-to-flat-file.md) on directories of `4c25034`, with real processes.
- **Symptom:** In `4c25034`, a file without positions completed a name, a book traded 900, and another file was refused or loaded under
  that name. After the upgrade, the first file with one more book and `--overwrite` set the quantity to 0. Without the other file, it was kept.
- **Cause:** The first fix noted such a completion in a new row at the name's next claim. If `4c25034` made that claim, the row was missing.
- **Fix:** Every release with position digests has left a row for each completion. The scan for
  [migrated completions](bug-new-limit-correction-after-upgrade.md) now also finds those without positions, and the new row is removed.
- **Cost:** None; the import already ran that scan.
- **Test:** `RepeatedImportTest.bookAddedToFlatFileOfEarlierReleaseKeepsFill`.
