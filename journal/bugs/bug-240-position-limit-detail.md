# Bug 240: a position limit's refusal is 10,000 times too large

**Found by** independent, model-run testing.

**How it showed.** An order of 50 under a limit of 40 was recorded with `worstQuantity=500000 exceeds maxQuantity=400000`.

**Cause.** The detail printed the encoded quantities of a named instrument.

**Fix.** The owner's answer names the instrument, which may be a leg, and the detail has its decimal places.

**Cost.** None. Records of release 0.4 keep their text.

**Test.** `BookControlsTest.positionLimitRefusalHasQuantitiesOfInstrument`.
