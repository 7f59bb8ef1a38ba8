# A restart forgot an unmatched drop copy

- **Found by:** independent, model-run testing.
- **Symptom:** A gateway was stopped within 2 s of a copy whose original the other venue had omitted. The fill stayed unbooked, and the book traded.
- **Cause:** The copy waited in memory, although its message counted as received.
- **Fix:** The stored sequence number stays before a pending copy, so the venue resends it after a kill. A close compares the pending copies at once.
- **Cost:** A close just after an early copy costs the book's other sources a statement. A kill that is followed by a sequence reset still forgets the copy.
- **Test:** `GatewayDropCopyTest.copyThatPrecedesCloseRevealsOmittedExecution`, `GatewayPipelineTest.storesNoSequenceNumberOfUncomparedDropCopy`.
