# A reset discarded a price correction unnoticed

- **Found by:** a lead of independent model-run testing of the gateway, and a test that reproduced it.
- **Symptom:** Without a valid tick, the trade's wrong price stayed the mark, and the book traded on an exposure of 100 for 900.
- **Cause:** The status check compared only `CumQty`.
- **Fix:** An order stores the `AvgPx` of its newest execution. A status reply with another one makes the order unreconciled, if the
  order's last trade has set the mark. Otherwise no value of the book depends on that price.
- **First attempt:** It skipped a trade that a cancellation or a status had overtaken, and so left a correct book unreconciled. Storing its average did the same after an amendment had overtaken it. An independent model-run retest found both. Now a trade that was missing makes the average unknown.
- **Other options:** The average does not tell which trade was corrected, so it cannot replace the mark.
- **Cost:** 17 bytes in `OrderState`, and a component of `ReportArguments`. Nothing is detected if the venue gives no `AvgPx`, or the last trade arrived out of order, or an earlier version booked it.
- **Test:** `GatewayResetTest.detectsPriceCorrectionThatResetDiscards`, `averagePriceOfOvertakenFillLeavesBookReconciled`, `amendmentThatOvertakesFillLeavesBookReconciled`.
