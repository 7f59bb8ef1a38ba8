# Bug 371: one closing leg makes any order closing

**Found by** independent, model-run testing of the fix of bug 203.

**How it showed.** A purchase of 505,000, tied to the sale of one held share, passed a reduce-only halt and a gross limit of 1,000.

**Cause.** The rule assumed that an order with legs is a spread, which takes no position in its own instrument. The trade processor books one.

**Fix.** Closing legs make an order closing only if they are worth at least its own instrument at the marks. Its fills then cannot raise the gross amount. Requiring the own instrument to be closing too would let no spread close a position.

**Cost.** An order that is tied to a larger closing leg can still open a position under a reduce-only halt.

**Test.** `SpreadOrderTest.orderThatOutweighsItsClosingLegIsNotClosing`.
