# Bug 135: a scan of one row never finishes at a high write rate

- **Found by:** independent model-run testing of the API.
- **Symptom:** with a release delay of 100 ms and 200 MB/s of writes, scans threw and a subscription got no snapshot, although the copy was fresh.
- **Cause:** the released version was no longer in the undo ring. The attempt with a pinned version ended before that version's release, and was discarded.
- **Fix:** a pinned attempt starts only once its version is released. A scan waits for that. For a subscription, the agent withholds
  the snapshot signal until then, and skips the changes that the pinned version includes.
- **Cost:** such a scan takes up to one release delay.
- **Test:** `BusySnapshotTest`, for subscriptions. A blocking scan needs production rates, so only the reproduction on real processes covers it.
