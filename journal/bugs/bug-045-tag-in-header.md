# Bug 45: a user-defined header tag caused a logout loop

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** There were 16 logons in 30 s, with no booking and no halt.

**Cause.** With `ValidateFieldsOutOfOrder`, parsing stopped before `MsgSeqNum`.

**Fix.** The gateway turns that setting off. Any other loop is a gap without progress; see [bug 43](bug-043-gap-never-closes.md).

**Cost.** None.

**Test.** `GatewayGapTest.booksFillWithUnknownTagInHeader`.
