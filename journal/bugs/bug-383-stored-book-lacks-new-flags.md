# Bug 383: two fixes missed the books of release 0.4

**Found by** independent, model-run testing of the fixes of O32 and O38.

**How it showed.** After the upgrade, a book with a traded exposure of 900 and a limit of 1,000 granted `RESERVE` of 101. A book that held a future without any mark kept granting orders.

**Cause.** Both fixes relied on a row that only a later trade or import wrote.

**Fix.** `RESERVE` [needs no flag any more](bug-o32-reserve-ignores-exposure.md). The first member that joins [finds the unmarked positions](../decisions/upgrade-at-join.md) in its copy, and has their books count them.

Counting every position with a trade's price failed five cases of `UpgradeTest`: release 0.3 let a trade replace a real mark. It stored the time of that, so such a position is exempt, and counts at that price as its last mark.

**Cost.** One scan of the positions, once for each cluster.

**Test.** `FirmControlsTest.joinStopsBookWhosePositionEarlierReleaseOpenedWithoutMark`; `UpgradeTest`, which now runs the upgrade on each release's directories.
