# After a network cut, an import reported fills that did not exist

- **Found by:** independent model-run testing of the operator's commands.
- **Symptom:** After a cut of 7 s, `import` exited with 1 and said to stop trading, although it was the only writer.
- **Cause:** It repeated batches whose outcome was `UNKNOWN`. Their positions then existed, which it took for fills.
- **Fix:** If no value differs and such a batch was repeated, it exits with 2 and says when a repetition is safe.
- **Rejected:** Completing the name, because a fill with exactly the file's quantity and price gives the same results.
- **Test:** `RepeatedImportTest.loadWithUnknownOutcomeIsNotReportedAsFill`.
