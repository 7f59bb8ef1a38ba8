# Bug 39: after the upgrade, a fill or a bust was dropped, and a correction doubled

**Found by** independent model-run testing of the upgrade.

**How it showed.** A new fill with the `ExecID` and quantity of a trade that f4c13b4 had stored was dropped. A second amendment of a
trade that it had corrected gave 140 for 60, or 30 for 0.

**Cause.** Those rows have no order and, without `TradeDate`, no day. A correction was stored as a bust and an unrelated trade.

**Fix.** Such a fill of an unknown order records its total without booking, so the book is unreconciled. An amendment of a busted
stored trade halts the book, unless the total of a known order checks it. Trusting `PossDupFlag` was rejected: an overnight fill has it
at its first delivery.

**Cost.** For 7 days after an upgrade from f4c13b4, a true copy of such a fill also needs an operator.

**Test.** `GatewayIdentityTest.detectsFillWithExecIdThatVersionOneStored`,
`GatewayIdentityTest.detectsAmendmentOfTradeThatVersionOneCorrected`.
