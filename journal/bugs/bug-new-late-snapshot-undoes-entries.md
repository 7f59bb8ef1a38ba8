# N38: a late snapshot could undo entries that a backup had acknowledged

- **Found by:** independent model-run testing of the core, as a lead from reading the code. It was not shown on real processes.
- **Symptom:** a backup asks for a snapshot, and late pushes then take it beyond that snapshot while its request is still open. The snapshot
  replaces its content with older rows. If the primary fails before the backup has fetched the rest again, acknowledged updates can be lost.
- **Cause:** `LogFollower` began any snapshot that answered its current request.
- **Fix:** it ignores a snapshot that starts before its own position in the current epoch, and asks again.
- **Cost:** one more request in that case.
- **Test:** `CatchUpTest.lateSnapshotDoesNotUndoEntriesThatHaveArrivedSince`.
