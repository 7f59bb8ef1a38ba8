# Bug O32: `RESERVE` ignores the exposure of a book without orders

**Found by** the manual's own list of limits.

**How it showed.** A book with a limit of 1,000 and imported positions of 900 granted `RESERVE` of 1,000. After its first order, it would have granted 100.

**Cause.** The limit covered the exposure only from the book's first order or statement on.

**Fix.** It also does from the book's first import of positions, or its first trade with a price.

A book that only `LOAD_POSITIONS`, ticks and the fill processor have written stays a plain counter. That is the main job: a limit of a few reservations beside a thousand positions, whose checker
reports a rejection of an amount that fits the counter. Counting there too needs a setting for each book, with a default that stops every such program at the upgrade. Not built.

**Cost.** A program that imports positions and uses the same book's limit as a counter must raise that limit, or keep the counter in a book of its own. An imported book gets a row of controls. A book of release 0.4
changes at its next import or trade.

**Test.** `ImportFenceTest.amountMustFitBesideImportedPositions`; `LateLimitTest.amountCountsExposureOfTradeWithoutOrder`.
