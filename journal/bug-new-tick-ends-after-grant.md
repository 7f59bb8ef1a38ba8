# A fill passes the limit if the tick has ended since the grant (open)

- **Found by:** independent model-run testing of the risk model.
- **Symptom:** With 800 at a tick of 10, a sell of 1 at 14 was granted. After the tick's expiry or an import, its fill gave 11,186 under a limit of 10,000.
- **Cause:** Under a valid tick an order reserves no effect on the mark, and without one its fill sets the mark.
- **Fix:** None. A tick at that price would give the same exposure. [Bug 58](bug-058-mark-effect-not-reserved.md) rejected reserving the effect under a tick.
  Untried: keeping the mark at such a fill, which would value the position at an outdated price.
- **Untried leads:** `ReportedOrders.applyTerms` ignores an order price that equals the trade's, so a raised price that a fill reports first may be
  reserved too low. The reference model has no negative marks after an expiry.
- **Test:** `MarkEffectTest.fillStaysWithinLimitIfTickExpiresAfterGrant` is expected to fail.
