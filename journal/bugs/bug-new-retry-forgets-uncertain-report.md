# The repetition of a report forgot that it was uncertain

- **Found by:** independent model-run testing of the clients and the gateway, at `4c25034`.
- **Symptom:** A late correction applied with the outcome `UNKNOWN`. The position stayed 20 for 90, and the book traded on.
- **Cause:** Only the first result said `uncertain`; the repetition was a `DUPLICATE`. A restart before the report was counted had the same
  effect. After a repeated replacement, the gateway also asked for the old `ClOrdID`, and halted the book when the venue denied it.
- **Fix:** A `DUPLICATE` after a failed attempt, or with `PossDupFlag`, counts as a lost result. The gateway then requires the status if the report is an
  amendment or a resent trade, and takes the new `ClOrdID` if the grid has it.
- **Cost:** One status request for such a report.
- **Test:** `GatewayIdentityTest.checksLateCorrectionWhoseResultWasLost`, `asksForNewClientIdOfReplacementWhoseResultWasLost`.
