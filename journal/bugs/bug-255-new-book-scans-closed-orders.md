# `CREATE_BOOK` scanned every closed order of its partition

**Found by** independent, model-run testing of release 0.4.

**Symptom.** Beside 6M closed orders of another book, each creation blocked its primary for 100 to 140 ms, and two of ten caused failovers.

**Cause.** Earlier releases stored the working orders of a book without a limit as closed, so a first limit looked for them. `forEachRow` visits the table's keys in the whole partition.

**A fix that was reverted.** Skipping the scan for a book without a trade, an order or an exposure row removed the stall. But release 0.2 left no other row for a foreign order in a book that had
neither a limit nor a position, so such a book granted its whole limit until its first statement.

**Fix.** Such a row expires after 7 days, and this release writes none. The first member that joins [stores](../decisions/upgrade-at-join.md) the time by which all have expired, with a day's margin, and no book scans after it.
A cluster whose partitions are all in their first epoch, without a restore, has no such row, so it never scans.

**Still open** for 8 days after an upgrade or a restore. A second table for new closed orders would have shortened each scan within those days, but not the first ones. It would also cost every order a lookup for good, and rename a public table. Not built.

Two more options failed on reading the releases' code:

| Option | Result |
| --- | --- |
| Skip the scan in a cluster without a row in `risk.sessions`, which the gateways of 0.2 and 0.3 wrote. Release 0.4 stores no working order as closed. | Their report processor was public, so an application's own gateway left such an order without that row. A stall would become an order past a limit. |
| Scan once for each partition, at the join | A member cannot list replicas-only rows, and a processor sees only its routing key. One scan on the primary is the stall itself. |

A fix needs a scan that spans duty cycles, or a count of each table's rows for each routing key in the row store.

**Test.** `FirmControlsTest.newBookVisitsClosedOrdersOnlyWhileThoseOfEarlierReleaseCanExist`; `LateLimitTest.reservesWorkingOrderThatEarlierReleaseStoredAsClosed`, unchanged.
`newBookOfUpgradedClusterVisitsNoClosedOrder` is expected to fail.
