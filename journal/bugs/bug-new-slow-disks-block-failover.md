# Equally slow disks stripped hosts of their roles, and a crash then got no failover

- **Found by:** independent model-run retesting of the fix of [bug 93](bug-093-slow-disk-keeps-roles.md), which had caused it.
- **Symptom:** With syncs of 350 to 900 ms on every host, hosts lost their replicas and votes one by one. After one crash,
  partitions stayed unavailable.
- **Cause:** A late save counted as a stall. The comparison with the backups was assumed to blame no disk when all are slow, but
  disks with varying latency take turns in being 300 ms behind.
- **Fix:** Late saves are a report of their own. They move only primary roles, and only of one member at a time; it stays a
  backup, a voter and a candidate after a crash.
- **Cost:** Two slow disks keep their primaries, as before the fix of bug 93.
- **Test:** `DegradedHostTest.disksThatAreSlowInTurnKeepTheirVotesAndSurviveCrash`.
