# An edited export doubled a fill of its first seconds

**Found by** independent, model-run testing of the fix of 542.

**Symptom.** An export was edited, or copied without `FILE.marks.json`, and overwrote its own cluster as of its printed time. A fill between that time and the scan counted twice without a halt: 20 for 60.

**Cause.** The file's modification time replaced the export's end only with `--drop-orders-and-executions`, which equal checksums do not need.

**Fix.** It does so for any file with `has_executions=1`, so that book halts.

**Test.** `ExportStateTest.overwriteHaltsBookWhoseExportWithoutTimesMayIncludeLoggedExecution`.
