# Bug 334: equal ids at two venues halted the book

**Found by.** Independent, model-run testing.

**Symptom.** An order was split evenly between two venues that both number from 1.

**Cause.** Equal ids and quantities counted as an unmarked drop copy.

**Fix.** They do not if the book has granted both orders, or if the times differ by over 60 s. A copy may have another time or `ClOrdID`, so a smaller difference proves nothing.

**Cost.** Other traders' equal orders within 60 s still halt it.

**Test.** `ReportProcessorTest.equalIdsOfOwnOrdersAtTwoVenuesHaltNothing`.

## Why the rest stays

Take two reports on two sessions with equal `OrderID`, `ExecID`, date, instrument, side and quantity, of an order that the book has not granted. They are two trades, or one and its unmarked copy, and each field can be equal in both cases.
Both statements list it in both cases. So a rule must halt for both, or double the position of one; `unmarkedDropCopyHalts` and `equalIdsOfOtherTradersAtTwoVenuesHaltNothing` send the same two reports, and the second is expected to fail.

| Further evidence | Why it proves nothing |
| --- | --- |
| The price | An order that is split evenly has one price at both venues. A trade's row would also need it. |
| Each session has had a trade that the other lacks | One session can carry its own orders and another's copies. |
| A setting that names the sessions that carry copies | An option is no fix, and the firm that forgets the indicator forgets it too. |

The halt is the safe side: the position is right, and `reconcile --clear-halt` ends it.
