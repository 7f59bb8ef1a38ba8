# A backlog that reached the timeout turned a caller's throughput into zero

- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** Two callers whose windows carried 210 fills/s were offered 400. After 21 s neither got another acknowledgement, beside an idle primary. On 60 hosts the hottest book stopped for up to 172 s.
- **Cause:** The oldest waiting request was always sent next. Once the wait equals the timeout, that one has less time left than a round trip.
- **Fix:** A request is first sent only with four measured round trips left, or half of the timeout. A later one is skipped, and ends as `NOT_APPLIED` at its deadline, in order. A forwarded read that has used half of its timeout may take only a quarter of its window. See [the decision](../decisions/sustained-overload.md).
- **Cost:** An update can lose up to half of `update_timeout` in which it might have been sent, but only behind requests that have twice taken an eighth of it.
- **A mistake in the first fix:** It completed a skipped update at once, and took outages for round trips. `AcceptanceTest` then saw 258 refusals before `update_timeout`, after its faults. I had run only the simulator's tests.
  `SustainedOverloadTest.skippedUpdateCompletesOnlyAtItsDeadline` now checks that.
- **Test:** `SustainedOverloadTest.callerKeepsThroughputOfItsWindowWhileBacklogReachesTimeout` (244 and then 0 updates a second before the fix) and `forwardedReadsKeepSucceedingWhileBacklogReachesTimeout` (0 answers). The script keeps 820 to 857 fills/s to its end, with no `UNKNOWN`.
