# A working foreign spread was neither reserved nor halted its book

- **Found by:** independent model-run testing of the clients and the gateway, at `4c25034`.
- **Symptom:** A spread of 100 at 10 reserved nothing, and another order took the whole limit of 1,000.
- **Cause:** The fix of [N12](bug-new-foreign-order-not-reserved.md) exempted a summary without a `SecurityID`, and every leg that is no execution.
- **Fix:** Both halt the book, unless the leg belongs to a known order.
- **Other options:** Asking for the status instead would avoid the halt where the summary follows its legs. But a venue may deny another trader's order, which then stays unreserved.
- **Still open:** If only the fills of its legs report a foreign spread, its rest is not reserved. Legs need not name their spread, so a halt would also follow each partial fill of a reserved one.
- **Cost:** A venue that acknowledges a foreign spread's legs before its summary, or under other ids, halts the book.
- **Test:** `GatewayIdentityTest.haltsBookForWorkingForeignSpreadThatCannotBeReserved`, `acknowledgedLegsOfReservedSpreadHaltNothing`; `coversRestOfForeignSpreadThatOnlyLegFillsReport` (expected to fail).
