# A report booked or busted an execution again that the trade processor had booked

- **Found by:** independent model-run testing of the clients and the gateway, at `4c25034`; the last cases by the new test and by reading.
- **Symptom:** Without a fault, and with no book unreconciled:
  - a trade and its bust through their processors, and then both reports, left -40 for 0;
  - a report with another quantity than the booked trade was added to it;
  - the first report on a foreign order was dropped as a duplicate, so its working quantity was not reserved;
  - a copy of the trade's report after its bust booked it again, and so did a drop copy;
  - a bust that named a correction was applied by both processors.
- **Cause:** Three branches of `ReportProcessor.applyTrade` matched a report with the trade processor's row, each added for one case
  ([57](bug-057-two-processors.md), N27, N48). Two of them stored no row for the report.
- **Fix:** One path for every row that the trade processor has booked: it compares the quantity, stores the report, claims the
  execution against other sessions, keeps a bust, and applies the totals. The other branches remain for rows and orders of earlier
  format versions, which do not say who booked them. A bust that names a correction is also mirrored under the correction's id.
- **Rejected:** Correcting the three reported cases one by one. The seeded test failed first on a fourth.
- **Failed attempt:** Returning `APPLIED` for such a report. `UpgradeTest` showed that callers expect `DUPLICATE`.
- **Second failed attempt:** Mirroring a bust under every reference id that differs from its trade's. A bust with a later `TradeDate` then replaced the row
  of that day's trade with the same `ExecID`, which was booked twice; an independent model-run retest found that. Now only a correction's own stored id is used, and never over a booked trade.
- **Cost:** The first such report stores a row, so its outcome is `APPLIED` although its status is `DUPLICATE`. `UpgradeTest` had given the reports of two trades one id, which is now noticed; each has its own.
- **No bug:** `computeValueAtFillPrices` can overflow and reject a trade only above 9 * 10^14 currency units, which the manual states.
- **Test:** `MixedProcessorsTest`, which interleaves reports and calls with 5,000 seeds; `GatewayIdentityTest.bustOfEarlierDayKeepsTradeWithItsExecId`.
