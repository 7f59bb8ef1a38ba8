# Slow calls still expired in flight

- **Found by:** independent, model-run testing of the fix of [244](bug-244-backlog-expires-in-flight.md), before any release.
- **How it showed:** One caller offered `updateAsync` calls at 4 to 6 times the capacity. With calls of 5 ms and a timeout of 500 ms, 21 to 47% of the capacity was acknowledged.
  With 40 ms and the default timeout, nothing was for seconds at a time.
- **Cause:** Only the primary's window scale kept the requests in flight below a timeout's worth. Skipping late updates empties the primary's queue, so the scale rose, and a whole window followed.
- **Fix:** A backlogged channel has at most three tenths of the timeout in flight, at its measured rate. The scale's old floor is back.
- **Result:** 148 to 161 calls/s of a nominal 200, and 21 to 23 of 25 with no `UNKNOWN`. With the timeout of 500 ms, about 2% of the sent calls after the first 4 s still end `UNKNOWN`.
- **What remains:** A first burst fills the window before any rate is known. `firstBurstOfSlowCallsHasNoUnknownOutcome` is its expected failure. A message that waits for a missing predecessor does not expire.
- **Test:** `SustainedOverloadTest.slowCallsKeepTheirThroughputWhileBacklogReachesTimeout` fails without the limit. The script passes with both durations.
