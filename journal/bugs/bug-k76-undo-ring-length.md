# K76: the undo ring can be shorter than the release delay

- **Found by:** a model-run review of the design, by calculation.
- **Symptom:** beyond 16 MiB of overwritten values in one release delay, a row that has just changed has no released version in the copy.
- **Why it breaks no promise:** such a read returns `STALE` or is forwarded, and never answers wrongly. It is a limit of the local read rate.
  Scans and snapshots could not be forwarded, and did fail: that was [bug 135](bug-135-short-scan-never-finishes.md).
- **Test:** `BusySnapshotTest` runs in this state.
