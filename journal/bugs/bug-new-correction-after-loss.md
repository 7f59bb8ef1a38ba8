# After a loss, a limit correction recreated a book without its positions

- **Found by:** independent model-run testing of the operator's tools, from the code. A test reproduced it.
- **Symptom:** A book's rows were lost, and another book had traded. The correction of a limit gave the lost book its limit again, with no
  exposure, and completed the name.
- **Cause:** A correction took every difference for a fill or a tick, and loaded only limits. Neither removes a position.
- **Fix:** Such a correction is refused if a position of the file is missing.
- **Cost:** None.
- **Test:** `RepeatedImportTest.correctedLimitDoesNotRecreateLostBookWithoutItsPositions`.
