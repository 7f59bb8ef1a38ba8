# A burst of long updates stopped all partitions, and the backups reloaded

- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** After short calls of a processor, three callers submitted 2,500 calls each that wrote 48,000 bytes. Another process's updates waited 3.7 to 7 s, and 35 to 80 replicas were reloaded.
- **Cause:** Only the callers limited the bytes in flight, by the mean of earlier entries. A backup that lost packets then fell off the log tail, since commits continue with the other one.
- **Fix:** A member stops executing while 4 MiB of its entries are uncommitted, or follow a gap of the last 500 ms that a backup is repairing. Each partition keeps a share of that. See [the decision](../decisions/sustained-overload.md) for the two attempts that were not enough.
- **Cost:** One flag in each acknowledgement. A member commits at most 4 MiB in one round trip to its backups.
- **What remains:** On cores that the burst saturates, other updates still wait: up to 1.3 s on 4 cores of their own, and 5.7 s on 4 that another cluster shared.
- **Test:** `LargeEntryTest.primaryBoundsUncommittedWritesThatGrowWithoutWarning` and `burstOfLongWritesWaitsBrieflyForBackupThatRepairsGap`. The script had no reload in four runs on contended cores.
