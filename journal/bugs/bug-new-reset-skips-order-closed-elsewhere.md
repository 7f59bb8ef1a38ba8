# A reset lost the fill or bust of an order that no report had closed

- **Found by:** independent model-run testing of the clients and the gateway.
- **Symptom:** The trade processor or `CLOSE_ORDER` closed an order, and a reset discarded its later report. The position was 0 for 100, without a halt.
- **Cause:** Only reports added to the log of closed orders, and the fix of N14 forgot such an order at the reset.
- **Fix:** It joins the status check after the reset.
- **Cost:** One status request for each.
- **Test:** `GatewayResetTest.detectsDiscardedFillOfOrderThatOperatorClosed`.
