# Bug 50: a `SequenceReset` that skipped one number halted nothing

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** A lost bust left -100 for 0.

**Cause.** A reset from n to n+1 was assumed to use number n itself.

**Fix.** That holds only if the venue has not used n: no higher number was seen at a logon or a resend request, and the reset has no
`PossDupFlag`.

**Cost.** None.

**Test.** `GatewayGapTest.haltsForSequenceResetThatSkipsOneRequestedNumber`.
