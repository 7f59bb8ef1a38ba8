# Adding a limit to a completed file of flat books erased the day's positions

- **Found by:** independent model-run testing of the operator's tools.
- **Symptom:** A file without positions completed its name, and a book traded 900. The documented limit correction, with one more book,
  set that quantity to 0 and exited with 0. With `--partial`, it replaced limits that had been changed since.
- **Cause:** The position digest of such a file covers its books, so another book made it a file that had never completed the name.
- **Fix:** All files without positions count as the same positions. If the books differ, a book without a recorded limit is new and takes
  the file's, so limit files for different books still load under one name.
- **Rejected:** One digest for all such files. The completions that earlier releases have stored would no longer match.
- **Cost:** To flatten further books under a completed name takes another name, as for any other positions.
- **Test:** `RepeatedImportTest.bookAddedToFileWithoutPositionsKeepsFillAndOtherLimit`.
