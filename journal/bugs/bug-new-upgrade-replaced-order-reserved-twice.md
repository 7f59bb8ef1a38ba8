# An order that was replaced before an upgrade is reserved twice

- **Found by:** independent model-run testing of the upgrade.
- **Symptom:** An order of 1,000 reserved 2,000, and 1,000 after its cancellation, until the next status request. In one random history, a fill, its bust and its resend then left a position of 115 for 0.
- **Cause:** `f4c13b4` and `1d28820` stored no alias. A queued report with the new `ClOrdID` and no `OrigClOrdID` precedes the status reply, and starts a second order.
- **Fix:** At the first start, `WorkingOrderMigration` follows the replacements in the message log, and stores each open order's current `ClOrdID` as its alias.
- **Failed attempt:** The alias alone left an increased order of `f4c13b4` unreconciled, because its booked quantity was derived from the old reservation. It now comes from the log.
- **Still open:** Without the message log, nothing links the two ids. An order that `1d28820` itself stored under both ids stays two orders, which reserve too much or leave the book unreconciled; merging their trades was not tried.
- **Test:** `WorkingOrderMigrationTest.reservesReplacedOrderOnce`, `reconcilesIncreasedOrderWithoutState`. Expected to fail: its `releasesSecondReservationOfReplacedOrder`, and `GatewayUpgradeTest.reservesOrderThatWasReplacedWithoutAliasOnce`.
