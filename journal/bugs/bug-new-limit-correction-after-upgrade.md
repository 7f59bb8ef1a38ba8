# After the upgrade from `1d28820`, a limit correction undid the day's fills

- **Found by:** independent model-run testing of the operator's tools.
- **Symptom:** Under a name that `1d28820` had completed, `--overwrite` with one other limit or another row order set a quantity from 600
  back to 100, and exited with 0.
- **Cause:** That release stored only a digest of the whole file, and only that was compared.
- **Fix:** As for `f4c13b4`, any file with the same number of positions counts as having completed the name.
- **Second part:** A claim by `d4eddfc` or `4c25034` had moved that completion to a key that is a hash of the name and the file's digest, which no
  other file can compute. The row holds that digest, so `import` scans the table for a row whose own digest gives its key under this name.
- **Cost:** Such a file needs another name to overwrite, also if that name is used every day. Each import copies and scans `risk.imports` once.
- **Test:** `RepeatedImportTest.overwriteThatFormatVersionTwoCompletedKeepsFillWithOtherLimit` and `migratedCompletionOfFormatVersionTwoKeepsFillWithOtherLimit`.
  On three real members, upgraded from `1d28820` through `4c25034`, the quantity stays 500 whichever file that release had tried; `4c25034` sets it to 100.
