# A resent status reply with a lower total ended the check after a reset

- **Found by:** independent model-run testing of the clients and the gateway, at `4c25034`.
- **Symptom:** A reset discarded a bust, and the status reply was resent after a disconnection. The position stayed -100 for 0.
- **Cause:** A resent reply may be late, so its lower `CumQty` was dropped. It still counted as the answer.
- **Fix:** The result of such a reply is `uncertain`, so the gateway suspends the book and asks again.
- **Cost:** One round trip after a late status reply that was not requested, and up to 5 s after a requested one.
- **Test:** `GatewayResetTest.resentStatusReplyWithLowerTotalDoesNotEndCheck`.
