# A stored sell was sent after its mark had expired

- **Found by:** independent model-run testing of the clients and the gateway.
- **Symptom:** A new sell was `NO_VALID_MARK`, but one that was stored during a logout was sent.
- **Cause:** `CHECK_ORDER` repeated only the limit check of `RESERVE_ORDER`.
- **Fix:** Both share the rule for missing marks.
- **Cost:** Such an order is released.
- **Test:** `GatewayGapTest.releasesStoredSellWithoutValidMark`.
