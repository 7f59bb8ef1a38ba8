# O41: a completed name could not get another cutoff

**Found by.** The manual and the journal admitted it; independent, model-run testing listed it as a wrong answer.

**Symptom.** `import --overwrite` with a corrected `--as-of` changed no position, and exited with 0 if the quantities were equal.

**Cause.** A completion blocked each repetition of its file, so that `--as-of now` cannot drop the day's fills.

**Fix.** A completion stores its cutoff and the start of its first run. Another cutoff up to that start loads the file again. A later one cannot be true, since the file existed then, and stays without effect; so does `now`.
After an accepted loss, the same cutoff loads it again. A file that only matches the position count of a 0.1 or 0.2 completion loads if its `--as-of` is a time.

**Cost.** Three more fields in a row of `risk.imports`. A completion by release 0.4 has no cutoff to compare, so it keeps its own, and the import says so.

**Test.** `PositionCutoffTest.overwriteCorrectsCutoffOfCompletedName`, `fileWithCutoffReplacesCompletionThatIsKnownByItsPositionCount`; `ImportCutoffTest.completedFileWithCutoffIsLoadedAgainAfterAcceptedLoss`.
