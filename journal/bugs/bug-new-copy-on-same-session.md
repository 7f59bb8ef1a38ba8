# A drop copy on the session of its original was booked again

- **Found by:** independent model-run testing of the clients and the gateway, at `4c25034`.
- **Symptom:** A fill and its copy under another `ClOrdID` left 200 for 100.
- **Cause:** The fix of [bug 55](bug-055-drop-copy.md) compared only the reports of different sessions.
- **Fix:** It also compares two reports of one session if exactly one has `CopyMsgIndicator`. With different days, they halt the book.
- **Cost:** None.
- **Test:** `GatewayIdentityTest.booksCopyOnSessionOfItsOriginalOnce`.
