# Bug 480: a round trip of 200 ms stopped every update

**Found by.** Independent, model-run testing of release 0.4, which left it untraced.

**Symptom.** With 100 ms of delay on all hosts, no update and no read succeeded for as long as the delay lasted.

**Cause.** A lease counts from the time at which the primary has asked for it, and an adaptive one lasted at most 200 ms. Each had thus expired when its grant arrived.
The backups saw punctual renewals and accused nobody. No host was slower than the others, so the rule for slow hosts did not apply, and no other primary would have done better.

**Fix.** An adaptive lease lasts at least two round trips, up to the protocol's maximum of 1 s. The round trip is the shortest to any backup in the last 300 ticks, so a pause or one distant backup does not count.
No checked rule changes: each request already states its duration.

Raising the limit of 200 ms for everybody was the other option. The lease follows the longest recent gap, so every failover on loaded cores would have waited longer.

| Three processes, 1,000 updates/s, 100 ms of delay for 15 s; one run each | Before | After |
| --- | --- | --- |
| Longest outage of updates | 15.4 s | 0.85 s, at the onset |
| Updates without a result, of 25,020 | 12,166 | 0 |

**Cost.** Above a round trip of 100 ms, a failover waits for two round trips. From a round trip of about 1 s on, no lease is possible.

**Test.** `SlowHostTest.updatesApplyWhileEveryLinkIsSlowerThanTheUsualLease`.
