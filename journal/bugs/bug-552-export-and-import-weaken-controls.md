# An overwrite relaxed a halt, and a failed export deleted the limits file

**Found by** independent, model-run testing.

**Symptoms.** `import --overwrite` turned a desk's full halt into the export's reduce-only one with that reason. An export to a full disk left the previous position file without its `FILE.limits.json`.

**Causes.** `haltScope` replaces the mode of a halt. The export deleted the limits file first, and then replaced each file separately.

**Fix.** A stored full halt stays full, and is no difference from a reduce-only one. `ExportFiles` writes and syncs all three temporary files, and then renames them, the position file last.
Only moving the deletion would still replace the position file before the others had found space. A crash between the renames leaves files whose checksums do not match, which an import ignores.

**Tests.** `ControlCommandsTest.overwriteKeepsFullHaltThatExportHasAsReduceOnly`, `ExportStateTest.failedExportKeepsFilesOfPreviousOne`.
