# A request for all trades could return only today's

- **Found by:** independent, model-run testing.
- **Symptom:** By reading the standard: without `NoDates`, a `TradeCaptureReportRequest` may stand for the current day. A book without a cutoff would resume without its earlier trades.
- **Cause:** The first request had `TradeRequestType=0` and no dates.
- **Fix:** Every request has a range of dates. The first starts in 1970.
- **Cost:** A venue that limits the range rejects that request. An import with `--as-of` gives the book a start.
- **Test:** `GatewayTradeCaptureTest.firstRequestCoversEarlierDays`.
