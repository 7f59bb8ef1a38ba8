# Bug 148: after the upgrade, a spread's leg was dropped

**Found by** independent model-run testing of the upgrade.

**How it showed.** The leg had the `ExecID` and quantity of a trade that f4c13b4 had stored.

**Cause.** As in [bug 39](bug-039-upgrade-execution-ids.md), and no total checks a leg.

**Fix.** Such a leg halts its book. It may also be one that an operator has booked.

**Cost.** A halt in that case.

**Test.** `GatewayIdentityTest.detectsFillWithExecIdThatVersionOneStored`.
