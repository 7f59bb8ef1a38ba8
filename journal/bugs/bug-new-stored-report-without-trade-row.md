# After the upgrade, the trade processor booked a reported execution again

- **Found by:** a lead of independent model-run testing of the gateway, and a test that reproduced it.
- **Symptom:** The gateway of `1d28820` had booked a fill. After the upgrade, the trade processor booked the same execution id again.
- **Cause:** The fix of [bug 57](bug-057-two-processors.md) writes the shared row with each report, so earlier reports have none.
- **Fix:** Without that row, the trade and bust processors compute the key that this gateway gave its report, and look it up.
- **Still open** for a call without an order id, during the first 7 days. The key is a digest that includes the order, and the row has no execution id.
- **Failed attempt:** For such a call, a prototype listed the book's reports and orders, and computed the digest for each order. The expected failure then passed. But on three cores, five calls took 96 to 842 ms with 10,000 orders, and 167 to 1,042 ms with 100,000, where one was cancelled for blocking its primary. Each new execution without an order id would pay that for 7 days, which is worse than the bug. The prototype was not optimized.
- **Rejected:** Refusing each such call that has an unknown id would leave real fills unbooked.
- **Cost:** One digest and one row lookup for a new execution of an order that has had a report.
- **Test:** `GatewayUpgradeTest.tradeAndBustProcessorsRecognizeStoredReport`; `tradeWithoutOrderIdRecognizesStoredReport` (expected to fail).
