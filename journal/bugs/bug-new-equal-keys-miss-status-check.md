# An open order missed the status check if another book had one with its key

- **Found by:** a model-run trial of an untried lead, on real processes of `b2d5a27`.
- **Symptom:** A bust reopened a foreign order while an own order in another book had its `ClOrdID`. A gap fill then hid a fill of 40, and the book kept granting orders.
- **Cause:** `OrderTracker` held one order for each key.
- **Fix:** It holds the further ones by book and key, and asks for their status too.
- **Test:** `GatewayIdentityTest.detectsLostFillOfOpenOrdersWithEqualKeysInTwoBooks`.
