# A canceled trade in a statement was booked as another trade

- **Found by:** independent, model-run testing.
- **Symptom:** A trade of 100 was canceled with `TradeReportTransType=1` and `TradeReportRefID`. The grid had 200 instead of 0, and granted orders. With `ExecType=H` the book halted.
- **Cause:** `VenueReport` took a `TradeCaptureReport` without `ExecType` for a trade, and required `ExecRefID`, which FIX 4.4 does not define for that message. Every test venue had been written from the gateway's own contract.
- **Fix:** `TradeReportTypes` combines tags 150, 487 and 856, and refuses contradictions and unknown values. `TradeCaptureEntries` follows `TradeReportRefID`, or a repeated `ExecID`, to the trade. See [the decision](../decisions/standard-trade-reports.md).
- **Cost:** A statement with an amendment of a trade before its range repeats its trade request for 8 days.
- **Test:** `GatewayTradeCaptureTest`.
