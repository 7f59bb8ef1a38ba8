# N35: a large unsaved replica starved behind small ones

- **Found by:** a model-run review of the core's design, by reading; reproduced by its test.
- **Symptom:** A large replica got no first checkpoint, which its acknowledgements wait for, while small replicas kept arriving.
- **Cause:** `Checkpointer` always chose the smallest unsaved replica.
- **Fix:** It chooses the lowest sum of a replica's length and the log position at which it arrived. So a large one waits only
  for those that arrive within its own length. The fix was part of that of [bug 21](bug-021-compaction-starvation.md).
- **Cost:** A small replica can wait for an earlier large one.
- **Test:** `CompactionTest.largeReplicaIsSavedWhileSmallOnesKeepArriving`.
