# Bug O32: `RESERVE` ignores the exposure of a book without orders

**Found by** the manual's own list of limits.

**How it showed.** A book with a limit of 1,000 and loaded positions of 900 granted `RESERVE` of 1,000. After its first order, it would have granted 100.

**Cause.** One processor had two meanings, and the book's history chose between them.

**First fix.** The limit also covered the exposure from a book's first import or priced trade. That left `LOAD_POSITIONS` and the fill processor, because the main job uses them beside a plain counter.
It also left each book of release 0.4, which lacked the new flag ([383](bug-383-stored-book-lacks-new-flags.md)).

**Fix.** The flag is deleted. `RESERVE` always counts the exposure, and refuses beside a position without any mark. A caller that means a plain counter says so, with `RESERVE_FROM_COUNTER`.
That is the processor of release 0.4, so it counts the exposure from the first order on, and cannot take the headroom of orders. The scenario runner uses it.
A setting for each book was the alternative: it needs a stored field, a command and an export column, and a wrong value would weaken other programs' calls.

**Cost.** A program that keeps a counter beside positions must change one constant. Until then it is refused more often, and never less.

**Test.** `ReservationTest.amountMustFitBesideLoadedPositionsAndFills`, `counterIgnoresPositionsUntilFirstOrder` and `positionWithoutAnyMarkStopsAmounts`.
The tests of the counter in `BookUpgradeTest`, `LateLimitTest`, `RiskModelTest` and `CutoffAndStatementTest` now call the new processor, with the same expected values.
