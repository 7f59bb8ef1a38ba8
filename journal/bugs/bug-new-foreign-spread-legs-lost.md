# A foreign spread was released before its legs, and their loss halted nothing

- **Found by:** independent model-run testing of the clients and the gateway, at `0821ce3`.
- **Symptom:** A gap fill replaced both legs. Their positions stayed 0 for 100 and -100, and orders were granted.
- **Cause:** Only an own spread waited for its legs, because those of a foreign one need not name it.
- **Fix:** `ForeignLegs` counts a session's foreign legs in each book. A summary stays reserved until its number of legs has arrived, before or after it and under any ids. A status reply that precedes them leaves the book unreconciled.
- **Rejected:** Matching by `ClOrdID`, as for own spreads, would never release a spread whose legs have other ids.
- **Not covered:** Surplus legs, such as those that fill in parts, can hide the loss of as many others on that day. The lost amendment of one leg leaves the spread's status unchanged.
- **Cost:** A table with one row for each session and book. A foreign spread whose legs are booked in other books, or lack `MultiLegReportingType`, needs `ACCEPT_ORDER_QUANTITY`.
- **Test:** `GatewayForeignSpreadTest.summaryStaysReservedUntilItsLegsArrive`, `refusesOrdersWhileLegsOfSummaryAreLost`; `detectsLostLegsAfterSurplusLegs` and `detectsLostBustOfOneLeg` (expected to fail).
