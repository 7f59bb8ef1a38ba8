# A failover fetched uncommitted entries over the lossy link that had caused it

- **Found by:** a rerun of the reproduction of [bug 91](bug-091-degraded-link.md) on busy cores.
- **Symptom:** With 30% packet loss on its primary's host, the hot partition stopped for 10 s instead of 3 to 4 s, in one run. Nothing was lost.
- **Cause:** A new primary adopts the longest log among the fence replies. If the replaced primary answers before the other backup, that is its
  log, with all the entries that it could not replicate. They arrive slowly, which counts neither as a silent source nor as a stall.
  This was reproduced in the simulator; the logs of the real run are gone, so it may have had another cause.
- **Fix:** After the adoption's timeout of 500 ms, the recovery starts again if the source is outside the new set and running replicas fence
  every older set without it. It ignores that source's replies for 100 ms, which equals their loss, so no rule of the model changes.
- **Rejected:** Never adopting a replaced primary's log. One with a slow disk would then always need a snapshot.
- **Wrong guess:** The test's first version found stale copies afterwards. Its own delay of 3 ms caused that, also without the trigger.
- **Cost:** The replaced primary loads a snapshot in that case. An adoption by snapshot is not interrupted.
- **Test:** `DegradedHostTest.failoverDoesNotAwaitUncommittedEntriesBehindLossyLink`. Without the fix, its update ends as `UNKNOWN`.
- **On real processes:** An independent retest reached the new path 185 times, and its 15 histories had no violation.
- **Untried leads:** The 500 ms count from the start of the recovery, so a slow fence can cost a healthy source a snapshot. If the deferred source
  is a healthy former backup, the next attempt can choose the lossy primary.
