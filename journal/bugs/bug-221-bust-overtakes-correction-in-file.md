# Bug 221: a bust that overtook the first statement reversed the wrong quantity

**Found by.** Independent, model-run testing.

**Symptom.** A correction from 900 to 100 was missed, and was in the morning's file. The live bust subtracted 900, and the statement's correction was dropped as older: -800 instead of 0.

**Cause.** A trade stored only its newest quantity, so its quantity at the cutoff depended on the order of arrival.

**Fix.** `TradeVersions` stores each amendment in the venue's order. Inserting one books the difference between the old and the new sequence of changes, each at its own time. See [the decision](../decisions/order-of-arrival.md).

**Cost.** 40 bytes for each amendment and for its trade.

**Test.** `ArrivalOrderTest.checksEveryInterleaving`, with `amend 0 10; import 3; amend 0 0`.
