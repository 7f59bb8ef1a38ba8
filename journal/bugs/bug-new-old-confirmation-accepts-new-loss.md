# A paused seed applied an old `accept-loss` to a later outage

- **Found by:** independent model-run testing of the operator's commands.
- **Symptom:** A seed was suspended 1 s after a successful `accept-loss`. It resumed during a later outage, whose partitions
  opened empty.
- **Cause:** That of the [stale `stop` request](bug-new-stale-stop-request.md); also, a request stayed in force for 5 s after its
  partitions had opened.
- **Fix:** The same, and a [request names its directories and partitions](bug-new-accept-loss-during-crash.md). A member drops it
  once those partitions serve.
- **Cost:** None.
- **Test:** `OutageCasesTest.acceptedLossDoesNotCoverNextOutage`.
