# Bug 56: the bust processor confused the sides of a cross

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** A buy, the bust of the sell with the same id, and that sell left -100 instead of 100.

**Cause.** The first leg was matched by its instrument alone.

**Fix.** A bust with a quantity finds its leg as a trade does. One without a quantity is `UNKNOWN_TRADE` if both sides exist; before, it
always chose the buy.

**Cost.** None.

**Test.** `ExecutionIdTest.bustReversesOnlyItsOwnSideOfCross` and `bustsBothSidesOfUnknownCross`.
