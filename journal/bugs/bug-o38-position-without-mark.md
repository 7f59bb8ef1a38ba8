# Bug O38: a position without a mark hides its value

**Found by** the manual's own list of limits.

**How it showed.** Another trader's order filled in a future that had never had a mark in the book. The position counted at the trade's price, without the multiplier that the marks of an id without a name include,
and the book's other instruments kept trading.

**Cause.** A guess stood in for an unknown value.

**Fix.** `UnmarkedPositions` counts such positions in the book's controls. While there is one, the book and its allowances grant only closing orders. A tick, an import with a price, or a flat position ends that.
A named instrument with a trade's price is exempt, because its terms value it. So is a file's price of 0, which often means a worthless position.

**A failed attempt** for a position whose mark has expired or is 0, which counts at its last mark, and stops only its own instrument. A prototype visited the book's positions in each check, and admitted only closing orders beside such a one.
It passed the open bug's test, and failed `BookControlsTest.flatOrImportedPositionNeedsNoTick`, in which a plain import has a price of 0, and both properties of `LimitPropertyTest`, which allow no refusal of an order that fits.

Its speed could be repaired, but not its rule. An expired mark is ordinary: a bond without a feed has one 12 hours after each import, and a share 12 hours after its market closes, while the book's other markets trade.
Each would stop the whole book until an operator sends a price that nobody has. No row tells those from a dead feed, and no other value bounds an unknown price. Counting only the marks that a tick has set exempts the bond, but not the share.

The other books of a desk also continue beside a position without any mark; otherwise one stray fill would stop the firm. `RESERVE` is refused.

**Cost.** One fill in an instrument that the feed does not publish stops the book until someone sends a mark. The refusal names the instrument. Stored positions are [counted at the upgrade](bug-383-stored-book-lacks-new-flags.md).

**Test.** `BookControlsTest.positionWithoutAnyMarkAdmitsOnlyClosingOrders` and `flatOrImportedPositionNeedsNoTick`; `AllowanceCheckTest.positionWithoutAnyMarkStopsAllowance`.
