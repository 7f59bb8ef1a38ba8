# An order that was replaced before an upgrade is reserved twice

- **Found by:** independent model-run testing of the upgrade.
- **Symptom:** An order of 1,000 reserved 2,000, and 1,000 after its cancellation, until the next status request. No limit is passed.
- **Cause:** By reading: `f4c13b4` and `1d28820` stored no alias. A queued report with the new `ClOrdID` and no `OrigClOrdID` precedes the status reply, and starts a second order.
- **Still open:** No fix was tried. A later reply whose `OrigClOrdID` names the first order could release it.
- **Test:** `GatewayUpgradeTest.reservesOrderThatWasReplacedWithoutAliasOnce` (expected to fail), which omits the replacement's report to leave no alias.
