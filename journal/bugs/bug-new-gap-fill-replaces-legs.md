# A gap fill replaced a spread's legs, and the book traded on

- **Found by:** independent model-run testing of the clients and the gateway, at `4c25034`.
- **Symptom:** Both legs' positions stayed 0 for 100 and -100, and orders were granted.
- **Cause:** The status reply confirmed the order, because its `CumQty` equaled the booked summary.
- **Fix:** A status reply that arrives while legs are missing makes the order unreconciled, until the legs or `ACCEPT_ORDER_QUANTITY`.
- **Other options:** A halt would need an operator even if the reply had only overtaken the legs.
- **Cost:** A flag in `OrderState`. A foreign spread has [its own fix](bug-new-foreign-spread-legs-lost.md).
- **Test:** `GatewayIdentityTest.refusesOrdersWhileLegsThatGapFillReplacedAreMissing`.
