# The check of the closed orders started again at each logon

- **Found by:** a lead of independent model-run testing of the gateway, and a test that reproduced it.
- **Symptom:** With 50 closed orders and 20 replies on each connection, the last order was never requested, and orders stayed refused.
- **Cause:** Only the end of the whole check was stored.
- **Fix:** Each answered order is recorded, within a second or at the logout. A further reset or gap fill makes all due again, because it can discard a further report.
- **Cost:** One line for each checked order, until the check ends.
- **Test:** `GatewayResetTest.checkOfClosedOrdersContinuesAfterEachLogon`, `ClosedOrderLogTest`.
