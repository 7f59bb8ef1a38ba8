# Bug 70: a Calculated report reopened a finished order

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** 600 stayed reserved.

**Cause.** That status was not among the inactive ones.

**Fix.** It counts as done for day.

**Cost.** None.

**Test.** `GatewayIdentityTest.calculatedReportReopensNothing`.
