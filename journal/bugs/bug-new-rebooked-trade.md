# A trade that repeated a busted one was dropped

**Found by** independent model-run testing of the clients.

**How it showed.** The position was 0 for 100, undetected.

**Cause.** It had the `ExecID` and `CumQty` of the stored trade.

**Fix.** It cannot be told from a copy, so the status decides, and leaves the book unreconciled. See [bug
47](bug-047-correction-with-reused-id.md) for the confirmation.

**Cost.** An operator books the trade.

**Test.** `GatewayIdentityTest.detectsTradeThatRepeatsBustedOne`.
