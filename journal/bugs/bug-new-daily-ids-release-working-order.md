# A foreign order with the ids of a replaced or busted order of an earlier day was not reserved

- **Found by:** independent model-run testing of the clients and the gateway, at `0821ce3`.
- **Symptom:** Buys of 2,000 worked under a limit of 1,000. A fill with another `Account` halted only the book in which it was booked.
- **Cause:** The restarted row kept the earlier order's last `ClOrdID`, so the gateway asked for that order's status, and released the new one. A bust on the new order's day made that day look like the earlier order's.
- **Fix:** The new order gets a qualified key if the closed one was renamed, also if that was an own order. A closed order's day is that of its last trade. A trade with another `Account` halts both books.
- **Rejected:** Restoring the `ClOrdID` at each acknowledgement would let a late one undo a replacement.
- **Cost:** One more halted book after a wrong `Account`.
- **Regression of the alias fix:** In an independent model-run retest, a replaced own order that resumed after done-for-day became two orders, and left its book unreconciled. Such an order without fills now keeps a first report with its terms (`replacedOwnOrderResumesAfterDoneForDay`).
- **Test:** `GatewayIdentityTest.reservesForeignOrderWithIdsOfOneThatWasReplacedOnPreviousDay`, `reservesForeignOrderWithIdsOfEarlierOneThatWasBustedToday`, `reservesForeignOrderWithIdsOfReplacementOfClosedOwnOrder`, `haltsAccountOfTradeThatIsBookedInOtherBook`.
