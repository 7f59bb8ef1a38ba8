# Bug 208: a close frees the replacement of a filled order

**Found by** independent, model-run testing.

**How it showed.** An order of 400 was raised to 900, and a fill of 400 crossed the request. `close-order` succeeded, another order took the headroom, and the venue's confirmation left
150,000 under a limit of 100,000.

**Cause.** The close asked whether the order's leaves quantity is positive, and not its held quantity.

**Fix.** It asks for the held quantity, as the reservation does.

**Cost.** None.

**Test.** `BookControlsTest.closeKeepsReplacementOfFilledOrder`.
