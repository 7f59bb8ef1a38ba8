# Bug 334: equal ids at two venues halted the book

**Found by.** Independent, model-run testing.

**Symptom.** An order was split evenly between two venues that both number from 1.

**Cause.** Equal ids and quantities counted as an unmarked drop copy.

**Fix.** They do not if the book has granted both orders, or if the times differ by over 60 s. A copy may have another time or `ClOrdID`, so a smaller difference proves nothing.

**Cost.** Other traders' equal orders within 60 s still halt it.

**Test.** `ReportProcessorTest.equalIdsOfOwnOrdersAtTwoVenuesHaltNothing`.
