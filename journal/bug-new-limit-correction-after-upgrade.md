# After the upgrade from `1d28820`, a limit correction undid the day's fills

- **Found by:** independent model-run testing of the operator's tools.
- **Symptom:** Under a name that `1d28820` had completed, `--overwrite` with one other limit or another row order set a quantity from 600
  back to 100, and exited with 0.
- **Cause:** That release stored only a digest of the whole file, and only that was compared.
- **Fix:** As for `f4c13b4`, any file with the same number of positions counts as having completed the name.
- **Cost:** Such a file needs another name to overwrite. A name that `d4eddfc` or `4c25034` has claimed since keeps only the digest.
- **Test:** `RepeatedImportTest.overwriteThatFormatVersionTwoCompletedKeepsFillWithOtherLimit`. `migratedCompletionOfFormatVersionTwoKeepsFillWithOtherLimit`
  is expected to fail: the stored row's key is a hash, which no other file can find.
