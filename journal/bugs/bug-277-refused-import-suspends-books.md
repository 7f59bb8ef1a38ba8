# Bug 277: a refused import left books suspended

**Found by.** Independent, model-run testing.

**Symptom.** A `--partial` file whose cutoff preceded that of one book exited with "repeating it is safe". Its other books refused orders until another import.

**Cause.** Only the update that suspends a book checked the cutoff. The second comparison also followed that update, and names, terms and the base currency were registered before any comparison.

**Fix.** All checks and both comparisons precede the first suspension. The file is compared under provisional ids, and its names are registered only then; if an id changes
in the registration, the import starts again. After the suspension, a third scan only collects the positions that the file omits.

A plain `import --as-of` that is repeated after an interruption accepts the quantities that fills have changed since, because the replacement adds those executions.

**Cost.** A replacement of whole books scans the cluster three times instead of twice. A refused file still makes its name incomplete, so that applications do not start on the previous file.

**Test.** `PositionCutoffTest.refusedPartialFileSuspendsNoBook`, `refusedFileRegistersNoTerms`, `interruptedImportWithCutoffIsRepeatedAfterFills`.
