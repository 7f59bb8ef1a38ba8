# A working foreign spread was neither reserved nor halted its book

- **Found by:** independent model-run testing of the clients and the gateway, at `4c25034`.
- **Symptom:** A spread of 100 at 10 reserved nothing, and another order took the whole limit of 1,000.
- **Cause:** The fix of [N12](bug-new-foreign-order-not-reserved.md) exempted a summary without a `SecurityID`, and every leg that is no execution.
- **Fix:** Both halt the book, unless the leg belongs to a known order.
- **Other options:** Asking for the status instead would avoid the halt where the summary follows its legs. But a venue may deny another trader's order, which then stays unreserved.
- **Second fix:** The rest of a spread that only the fills of its legs report stayed unreserved. `LegOrders` now gives each such leg an order of its own, which takes the leg's reports as summaries after the trade is booked. So duplicates, lost fills, logons and resets are handled as for any foreign order. A status or a cancellation of the whole spread is scaled by the leg's ratio. A summary with the leg's ids releases it.
- **Rejected:** A halt would follow each partial fill whose legs precede their summary or do not name it. Booking the leg as an ordinary order would change the stored ids of its trades.
- **Failed attempt:** The second reply to a repeated status request matched no request, and left the spread unreconciled. Its `OrdStatusReqID` now identifies it.
- **Cost:** A venue that acknowledges a foreign spread's legs before its summary, or under other ids, halts the book. A partial fill of such a leg takes a second update. Legs with other ids than their summary are reserved twice, and halt the book if the venue denies them while the spread works. Legs whose `CumQty` is not their own leave it unreconciled.
- **Third fix:** In an independent model-run retest, another spread's acknowledgement released the legs, and a status that reopened closed legs was dropped. A summary with another `OrderID` now needs fills, and such a status is applied.
- **Still open:** A lost bust is not detected if the spread stays closed and its status has no legs, because a closed leg stores no ratio (`detectsLostBustOfLegsThatStayClosed`, expected to fail). Storing the ratio is untried. A replacement or a renewal of such a spread leaves its book unreconciled.
- **Not covered:** Legs with the `ClOrdID` of another order of their book, which is open or closed on that day, count as that order's (`coversLegsWithClientIdOfOtherOpenOrder`, expected to fail).
- **Regressions of the third fix:** In an independent model-run retest, a newer spread's status reopened closed legs, and a cancellation did not release busted legs. A status now reopens no leg if it has another `Account`, or another `OrderID` and an open leg. Any other `OrderID` may be the spread's own, so the book then refuses orders. A final summary without fills releases legs without fills.
- **Also open:** A summary of another spread with the legs' `ClOrdID` and book releases them if it has fills (`fillOfOtherSpreadReleasesNoLeg`, expected to fail), or if it is final and their fills are busted. Legs may have their own `OrderID`, so their spread's summary has the same ids.
- **Test:** `GatewayIdentityTest.haltsBookForWorkingForeignSpreadThatCannotBeReserved`, `acknowledgedLegsOfReservedSpreadHaltNothing`, `coversRestOfForeignSpreadThatOnlyLegFillsReport`; `GatewayForeignSpreadTest`.
