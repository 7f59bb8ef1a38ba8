# A padded MsgSeqNum suspended the books at the scheduled logout

- **Found by:** independent, model-run testing.
- **Symptom:** With `34=00000007`, other processes were refused from `EndTime` until the next logon.
- **Cause:** The number was compared as text. So were `TradeRequestResult` and `TradeRequestStatus`.
- **Fix:** `FixFields.getInt` reads each of them.
- **Cost:** None.
- **Test:** `GatewaySuspensionTest.logoutAtEndTimeSuspendsNothing`, `GatewayTradeCaptureTest.resumesAfterAcknowledgementWithoutEntries`.
