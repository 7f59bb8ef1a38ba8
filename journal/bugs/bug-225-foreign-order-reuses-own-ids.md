# Bug 225: another trader's order with the ids of an ended order was never reserved

**Found by.** Independent, model-run testing.

**Symptom.** Its acknowledgement was taken for one that the ended order's fill had overtaken, and 9,000 worked without a reservation.

**Cause.** As in [224](bug-224-reused-ids-overtake-statement.md).

**Fix.** An acknowledgement for an ended order is ignored only if its time is earlier, or if it is the order's first, has its quantity, and follows the grant within 60 s without a suspension. Any other suspends the source.

**Cost.** A statement if a pending report without fills has a later time than the fill that ended its order.

**Test.** `ArrivalOrderTest.checksEveryInterleaving`, with `own a 5; fill a 5; foreign a 90` and with equal quantities.
