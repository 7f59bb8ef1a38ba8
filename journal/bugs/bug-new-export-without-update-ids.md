# An export restored `reserved` without the ids of `RESERVE`

- **Found by:** review of the export.
- **Symptom:** Another cluster imported the export without objection. A release that was repeated there with its `updateId` would apply a
  second time, and grant headroom that does not exist.
- **Cause:** The ids are in a replicas-only table, which no scan has, and the export did not mention them.
- **Fix:** `RESERVE` adds each id to a digest, which expires with the last of them. The export counts them as execution ids, so only a
  cluster with the same digest takes the file without `--drop-orders-and-executions`.
- **Rejected:** Refusing every book with a reserved amount, which would also refuse books that use no ids.
- **Considered for the ids of `4c25034`, and not built:** A digest cannot be computed later, because a processor reads rows only by key, and the
  ids are arbitrary. A book with such ids has the same copied rows as one that reserved without ids, so no rule on those rows separates them.
  The primary has the rows, so a fix is possible: a new request that scans a replicas-only table there.
  `ProcessorContext.hasRows`, which was added later, finds them, but visits the ids of the whole partition for each book that has none. Every
  export during trading would then block the primaries, long after those 7 days. That was neither built nor measured.
- **Failed attempt:** Reading the digests one by one took 46 s for 10,000 books with 1,000,000 positions. In batches the export takes 5.3 s,
  and took 4.6 s without them (one run each, one member, three cores).
- **Cost:** One more row write for each `RESERVE` with an id, and one forwarded read for each exported book. Ids that `4c25034` stored are
  in no digest, so for the 7 days after the upgrade an export misses a book that has applied none since.
- **Test:** `RepeatedImportTest.otherClusterRefusesExportWithoutUpdateIdsOfReservations`. `exportReportsUpdateIdWithoutDigest` is expected to fail.
