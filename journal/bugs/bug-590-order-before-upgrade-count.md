# Bug 590: a member without a copy of the positions reserved before the upgrade's count

**Found by** independent, model-run reading of [the fix of 383](bug-383-stored-book-lacks-new-flags.md).

**How it showed.** Three members of 0.4 stored a traded position without a mark. After an upgrade with an empty `copied_tables`, its book granted an order. With no member that copies positions, that never ended.

**Cause.** Such a member cannot scan, so its join left the count to the others, and did not wait.

**Fix.** Until the cluster's upgrade is complete, a book's reservation counts that book's positions, and a row records that it has. In a new cluster, any member completes the upgrade.
Waiting at the join was rejected: no member may ever count, and a `halt` command would wait too.

**Cost.** A reservation reads one more cluster value. Before the upgrade is complete, each book scans its partition's positions once, and again after each refused reservation.

**On real processes.** The same order is `NO_VALID_MARK`, and `APPLIED` after the tick.

**Test.** `FirmControlsTest.positionThatEarlierReleaseOpenedWithoutMarkStopsBookBeforeAnyJoinCountsIt`. Its neighbour had asserted the grant before the join, and no longer does.
