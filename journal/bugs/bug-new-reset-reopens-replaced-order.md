# Bug N32: the first reset after the upgrade reopened an order that 1d28820 had seen replaced

**Found by** an independent model-run retest of the gateway's fixes.

**How it showed.** The check of closed orders left a correct book unreconciled.

**Cause.** 1d28820 booked a replaced order under its new `ClOrdID`, and stored no `OrderID`. The status reply went to the first id.

**Fix.** Without a stored `OrderID`, the reply goes to the id that it names.

**Cost.** None.

**Test.** `GatewayResetTest.statusOfReplacedOrderGoesToStateOfItsNewClientId`.
