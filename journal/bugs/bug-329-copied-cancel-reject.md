# A copy of another session's reject released this session's replacement

- **Found by:** independent, model-run testing.
- **Symptom:** Two sessions used the same `ClOrdID`s. The drop copy of one's `OrderCancelReject` freed the other's pending replacement, and 18,100 were granted under a limit of 10,000.
- **Cause:** Only execution reports were checked for `CopyMsgIndicator`.
- **Fix:** A copied reject releases nothing.
- **Cost:** None.
- **Test:** `GatewayReplacementTest.holdsReplacementThroughCopyOfOtherSessionsReject`.
