# Bug 155: pipelined updates with large writes cause timeouts and replica repairs

- **Found by:** an independent model-run review of the design, beside bug 28.
- **Symptom:** one caller with writes of 48 KiB caused timeouts, and thousands of replica repairs in 12 s.
- **Cause, fix and cost:** those of [bug 28](bug-028-results-exhaust-heap.md). The window did not charge the writes, so
  one burst of entries overran the socket buffers of the backups.
- **Test:** `LargeEntryTest.longWritesStayWithinSendWindow`.
