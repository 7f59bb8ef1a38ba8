# Two orders with one id got one status request

- **Found by:** independent model-run testing of the clients and the gateway, at `4c25034`.
- **Symptom:** Orders in two books had the `ClOrdID` 1001. After a reset only one was checked, and the other's bust was lost.
- **Cause:** The requests were keyed by the id alone, without the book or whether it is a `ClOrdID` or an `OrderID`.
- **Fix:** The key, which is also the `OrdStatusReqID`, has all three.
- **Cost:** The `OrdStatusReqID` is longer by the book and a separator.
- **Test:** `GatewayResetTest.checksEachOfTwoClosedOrdersWithEqualId`.
