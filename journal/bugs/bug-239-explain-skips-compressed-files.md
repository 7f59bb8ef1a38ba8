# explain silently skipped compressed days

- **Found by:** independent, model-run testing.
- **Symptom:** After `gzip` of an earlier day's file, an accepted order showed only its later refusal, with exit code 0.
- **Cause:** Only `decisions-*.jsonl` was listed, and nothing compared the records that were read with the book's count.
- **Fix:** `ArchiveSearch` reads gzip, names each other `decisions-*` file, and lists the record numbers that it has not seen, which also covers moved files and gaps. `explain BOOK 1` also no longer matches the `ClOrdID` `A/1`.
- **Cost:** None.
- **Test:** `AuditCommandTest.explainReadsCompressedFilesAndNamesWhatItHasNotSearched`.
