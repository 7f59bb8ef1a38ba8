# A first fill on a later day replaced a foreign order's price

- **Found by:** independent model-run testing of the clients and the gateway, at `b2d5a27`.
- **Symptom:** A buy of 100 at 10 had a fill of 1 at 8, without `Price`. Its reservation fell to 792, and later fills gave 1,200 under a limit of 1,000.
- **Cause:** Such a fill restarts the order, because its ids may have been reused, and the fill's price stood in for the order's.
- **Fix:** An order that works or is done for day keeps its prices if the fill has its instrument and side, is within its limit price, and gives no other order price.
- **Test:** `GatewayIdentityTest.firstFillOnLaterDayKeepsLimitPrice`.
