# A drop copy of the next day was dropped as the copy of an earlier execution

- **Found by:** independent model-run testing of the clients and the gateway, at `4c25034`.
- **Symptom:** A venue restarted its ids, and a fill repeated the ids, quantity and price of the previous day's. The position was 100 for 200.
- **Cause:** Since [N33](bug-new-drop-copy-with-next-trade-date.md), any number of copies within one day matched the first report.
- **Fix:** A session matches an execution once. A second match halts the book.
- **Other options:** Booking the second match would be wrong for a session that lags by a day, and so receives two copies after both originals.
- **Cost:** One row for each drop copy, for 7 days.
- **Test:** `GatewayIdentityTest.haltsForSecondDropCopyThatMatchesOneExecution`.
