# Bug 97: a second crash stops a large book for seconds (open)

- **Found by:** fault tests on virtual machines (K38); independent model-run testing reproduced it.
- **Symptom:** a book of 1,000,000 rows stops for about 5 s if its next primary crashes 1.5 s after the first. Nothing is lost.
- **Cause:** one replica is left, and it may commit only with a backup. The new backups have loaded less than a tenth, from the primary that
  has just crashed, and must start again. In a trace, the 97 MB took 4.0 s to transfer, and 1.4 s to save as a checkpoint.
- **Tried:** a snapshot that a takeover awaits gets responses of four times the size, and a snapshot survives a new epoch of the
  same source. One run then gave 3.7 s, against 4.3 to 5.7 s in three runs before, and 7.2 s on cores that tests shared. The reproduction allows 2 s.
- **Why it stays:** it is proportional to the partition's size. Committing earlier would acknowledge updates whose rows exist on one host
  only, against `required_backups`. A third backup would prevent it, and is a new feature.
- **Test:** `SecondCrashTest`, which is expected to fail. `CatchUpTest` covers the two changes.
