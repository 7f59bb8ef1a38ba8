# A statement's bust reversed another trade or quantity (391, 393, 399)

- **Found by:** independent, model-run testing.
- **Symptom:** Three errors in the fix of [215](bug-215-trade-report-cancellation.md). With `TradeReportID`s that restart each day, a bust reversed the previous day's trade in another book. A bust without `LastQty` reversed the original 800 of a trade in the position file, although the reply listed its correction to 80. A bust with `ExecRefID` and its own `TradeDate` reversed a busted trade again.
- **Cause:** The first report with an id won, a bust's terms were overwritten instead of compared, and an entry with `ExecRefID` was not resolved at all.
- **Fix:** Each amendment is matched, in the reply's order, against the histories of the listed trades. Its account, instrument, side and order must agree, its own `TradeDate` wins, and any other ambiguity is unreadable. A bust takes the newest listed quantity, unless it states one that the trade never had.
- **Cost:** The request for 8 days now also follows a bust with an `ExecRefID` whose trade is not listed.
- **Test:** `GatewayTradeCaptureTest.bustNamesTradeOfItsDayIfReportIdsRestart`, `bustHasQuantityOfNewestListedCorrection`, `bustWithItsOwnTradeDateReversesItsTradeOnce`.
