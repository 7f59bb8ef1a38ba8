# N39: a snapshot never completed through new epochs or a small socket buffer

- **Found by:** the socket buffer was a lead of a model-run review of the core's design. Who found the epochs was not recorded.
- **Symptom:** A replica's snapshot restarted at each change of its partition's backups. A response that was longer than the
  socket buffer never arrived whole.
- **Cause:** `LogFollower` abandoned its transfer in every new epoch. `FetchServer` answered a retry with all chunks of the
  response, so the same last ones were dropped each time.
- **Fix:** A snapshot from the same source continues in a new epoch; the source restarts it if its log was replaced. A retry
  names its next chunk, and gets only the chunks from there on.
- **Cost:** A chunk index in each request.
- **Test:** `CatchUpTest.snapshotContinuesThroughNewEpochsOfItsSource` and `snapshotCompletesAlthoughNoResponseFitsSocketBuffer`.
  Each fails with its half of the fix reverted.
