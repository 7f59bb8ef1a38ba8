# A raised price was not reserved if a fill reported it first

- **Found by:** review of the valuation, then reproduced through the FIX gateway.
- **Symptom:** A buy of 100 at 5 was repriced to 9, and its first report was a fill of 1 at 9. Once another trade had set the mark to 5, the rest
  counted 495. A buy of 400 was granted, and the fills gave 1,309 under a limit of 1,000.
- **Cause:** A report without an order price repeats the trade's, so `ReportedOrders.applyTerms` ignored an order price that equalled it.
- **Fix:** A trade that is worse than the stored limit price proves a new one, and raises the reserved price.
- **Rejected:** Taking every such price. It would treat a sell's price improvement as its new limit price.
- **What remains:** For that reason, a sell's raised price counts only from the first report in which it differs from the trade's.
  Separating the two needs a new component in `ReportArguments`; that was not tried.
- **Test:** `MarkEffectTest.tradeRaisesReservedPriceOnlyBeyondLimitPrice`.
