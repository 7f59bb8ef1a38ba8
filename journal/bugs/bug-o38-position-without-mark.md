# Bug O38: a position without a mark hides its value

**Found by** the manual's own list of limits.

**How it showed.** Another trader's order filled in a future that had never had a mark in the book. The position counted at the trade's price, without the multiplier that the marks of an id without a name include,
and the book's other instruments kept trading.

**Cause.** A guess stood in for an unknown value.

**Fix.** `UnmarkedPositions` counts such positions in the book's controls. While there is one, the book and its allowances grant only closing orders. A tick, an import with a price, or a flat position ends that.
A named instrument with a trade's price is exempt, because its terms value it. So is a file's price of 0, which often means a worthless position.

**Not changed:** a position whose mark has expired or is 0 counts at its last mark, and stops only its own instrument. To refuse there, a book would need the oldest mark among its positions, and every tick would have
to maintain that. One bond without a feed would then stop its whole book 12 hours after each import. Not built. `RESERVE`, and the other books of a desk, also continue beside a position without a mark.

**Cost.** One fill in an instrument that the feed does not publish stops the book until someone sends a mark. The refusal names the instrument. A position that an earlier release has priced is not counted: release 0.2 let a trade replace a real mark, and `UpgradeTest` showed such books refusing after their next trade.

**Test.** `BookControlsTest.positionWithoutAnyMarkAdmitsOnlyClosingOrders` and `flatOrImportedPositionNeedsNoTick`; `AllowanceCheckTest.positionWithoutAnyMarkStopsAllowance`.
