# Bug 500: with a short `update_timeout`, one overload never ended

**Found by.** Independent, model-run testing of the fix of [244](bug-244-backlog-expires-in-flight.md). Release 0.4 collapses too.

**Symptom.** With a timeout of 200 ms and a round trip of 80 ms, 1,000 futures a second were served. After 4 s at 40,000/s, the same load got 105 results a second, for good.

**Cause.** A backlogged channel may have in flight what it completes in three tenths of the timeout. If the round trip is longer, that limit causes the measured rate, and the two lower each other down to a few requests.

**Fix.** The limit covers at least 1.25 round trips of a request that no other one precedes, and at most six tenths of the timeout. Skipping late updates empties the channel, so a lasting backlog keeps yielding such samples.

| Option | Verdict |
| --- | --- |
| The ordinary round trip | It includes the channel's own queue, so the limit would grow until requests expire. |
| The shortest round trip ever seen | The adaptive release delay can multiply it later. |
| Limit only while the primary reports congestion | That report ends whenever late updates are skipped ([364](bug-364-slow-calls-fill-window.md)). |

None of these three was built. With the default timeout, the fix changes nothing below a round trip of 2.4 s.

**Test.** `SustainedOverloadTest.backlogEndsAlthoughRoundTripTakesOverAThirdOfTimeout`: 141 and 27 of the last 250 calls apply without the fix. Its first form passed without the fix too, because 10 s of overload were only ten round trips.
In the tester's script, the load was served again within 4 s.
