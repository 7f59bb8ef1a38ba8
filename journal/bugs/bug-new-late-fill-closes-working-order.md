# A late last fill released an order whose quantity had been increased

- **Found by:** independent model-run testing of the clients and the gateway, at `0821ce3`.
- **Symptom:** 100 worked without a reservation, and an order past the limit was granted.
- **Cause:** A late report with the stored `CumQty` could always end an order, although a replacement can follow a complete fill.
- **Fix:** A late report of a complete fill leaves a working order reserved, and is uncertain, so that the status decides.
- **Cost:** One status request for such a report.
- **Test:** `GatewayIdentityTest.lateLastFillLeavesIncreasedOrderReserved`.
