# A replacement that was confirmed only with PossResend was ignored

- **Found by:** independent, model-run testing.
- **Symptom:** `cancels a2` was `UNKNOWN_ORDER`, and the venue rejected `cancels a1`.
- **Cause:** A resent report changes no id, and one with the order's quantities counted as a copy.
- **Fix:** A resent confirmation whose `OrigClOrdID` is still the order's current id is new, and suspends the book. The statement has the new id.
- **Cost:** One statement.
- **Test:** `GatewayReplacementTest.cancelsOrderWhoseReplacementIsConfirmedOnlyWithPossResend`.
