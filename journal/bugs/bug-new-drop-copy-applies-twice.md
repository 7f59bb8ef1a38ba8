# With a drop copy session, a trade or a bust applied twice, or reversed a stale quantity

- **Found by:** independent model-run testing of the clients and the gateway, at `0821ce3`.
- **Symptom:** Positions of 80 for 40, -40 for 0 and -80 for 0, in books that granted orders.
- **Cause:** Each session kept its own quantity of a trade, and the trade and bust processors knew only one session's id.
- **Fix:** An amended trade's quantity is shared, under the update counter that booked it. A bust reverses that quantity, and a correction that follows a missed amendment halts the book. `UnmatchedTrades` matches a call of the trade processor with a drop copy that has its `ExecID`, instrument, quantity, price, day and `OrderID`, in either order. If only the `OrderID` differs or is unknown, the book halts.
- **Regression of the first version:** An independent model-run retest lost fills. The key had a 32-bit hash of the text after the last slash, and another venue's `ExecID` could match. It now has a digest of the whole `ExecID`, and the `OrderID` is compared.
- **Not covered:** A call under another session's id with another price than the report, or with another day than a report without `CopyMsgIndicator`. Either equals another venue's trade.
- **Cost:** One row for each amended trade, and for each unmatched report or call with a FIX session's id, for 7 days. One more digest and row lookup for each reported trade.
- **Second retest:** A call after two copies, or with another day than its copy, booked the fill twice. A second copy now keeps the unmatched row. Another day halts the book, unless both `OrderID`s are known and differ; the fill is then booked twice until the operator corrects it.
- **Reports without `CopyMsgIndicator`:** On real processes of `b2d5a27`, such a report and a call under another session's id gave -80 for -40, in either order. Each first report now leaves the row. On the same day, it matches a later call with its `OrderID`; otherwise the book halts, unless the `OrderID`s differ or both orders were reserved separately. So another venue's trade with an equal `ExecID`, instrument, quantity, price and day can halt it too (`equalTradeAtOtherVenueHaltsNothing`, expected to fail). The trade processor has version 3, and the report processor version 2.
- **Log:** The trade processor's halt was not logged. The primary now logs it, on another thread.
- **Test:** `GatewayDropCopyTest`; its `tradeProcessorWithOtherPriceBooksNoCopiedTrade` is expected to fail.
