# Bug 379: a live allowance blocks a closing spread for good

**Found by** independent, model-run testing of the fixes of bugs 203 and 206.

**How it showed.** Just below the gross limit, a closing spread was `ALLOWANCE_UNCONFIRMED` in every attempt.

**Cause.** The spread's own amount took the book past the limit only while it was reserved. The holder saw headroom, and kept its allowance.

**Fix.** A closing spread is compared without its own amount, which its legs outweigh. So it is refused only if the scope is past the limit without it, and then every live holder returns its allowance.

**Cost.** None.

**Test.** `SpreadOrderTest.closingSpreadPassesGrossLimitThatOnlyItsOwnAmountExceeds`.
