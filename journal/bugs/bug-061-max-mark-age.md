# Bug 61: `SET_MAX_MARK_AGE` revalued no open order

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** A buy of 100 at 5 was reserved under an expired mark of 10. After a higher age made the mark valid, it still counted 500,
and the exposure reached 1,500 under a limit of 1,000.

**Cause.** Only a write of a mark revalued orders.

**Fix.** A change of the age revalues the book as an expiry does; see [bug 58](bug-058-mark-effect-not-reserved.md). Keeping expired marks
invalid was rejected, because making them valid is a reason to raise the age.

**Cost.** That update visits the totals of its partition.

**Test.** `MarkEffectTest.changeOfMaxMarkAgeRevaluesOrders`, `TradingRulesTest.changeOfMaxMarkAgeRevaluesOnlyOwnBook`.
