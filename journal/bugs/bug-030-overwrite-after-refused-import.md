# Bug 30: after a refused import, a completed `--overwrite` undid fills

**Found by** independent model-run testing of the operator's commands.

**How it showed.** The morning's overwrite completed, a trade followed, and another file was refused under that name. Repeating
the morning's command set the quantity back from 500 to 100.

**Cause.** The name's one row was the only record of the completion, and every other import replaced it before comparing.

**Fix.** A completion has its own row, keyed by the name and a digest of the positions, which no import clears. The row of an
earlier version is converted at the name's next claim.

**Other options.** Refusing `--overwrite` for every name that has completed would be simpler, but the default name is the file's,
which is the same every morning.

**Cost.** One row for each completed import. Positions that have ever completed a name cannot overwrite under it again, even after
other files; they need another name.

**Test.** `RepeatedImportTest.completedOverwriteKeepsFillAfterRefusedImport`.
