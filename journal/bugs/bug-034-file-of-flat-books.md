# Bug 34: a file in which every book is flat kept yesterday's positions

**Found by** independent model-run testing of the operator's commands.

**How it showed.** A book of -400 stayed at -400, with exit code 0.

**Cause.** A file without any position was treated as `--partial`, which the manual never said.

**Fix.** That exemption is gone.

**Cost.** A file of limits alone needs `--partial`. With `--overwrite` and without it, the positions of its books become 0.

**Test.** `RepeatedImportTest.fileOfFlatBooksOmitsTheirPositions`.
