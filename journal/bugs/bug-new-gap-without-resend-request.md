# With `EnableNextExpectedMsgSeqNum`, a gap before the Logon suspended no book

- **Found by:** a lead of independent model-run testing of the gateway, and a test that reproduced it.
- **Symptom:** Another process reserved while the gateway knew that a fill was missing.
- **Cause:** Only the gateway's `ResendRequest` began the suspension, and with this setting QuickFIX/J sends none after a Logon.
- **Fix:** The Logon's own number begins it.
- **Cost:** None.
- **Test:** `GatewaySuspensionTest.gapBeforeLogonSuspendsBookWithoutResendRequest`.
