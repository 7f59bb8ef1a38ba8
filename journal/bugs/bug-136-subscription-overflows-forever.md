# Bug 136: a subscription to a hot key in a large partition overflows after every snapshot

- **Found by:** independent model-run testing of the limits.
- **Symptom:** 247 snapshots and overflows in 15 s, for one row among 4 million, with a listener that only counted.
- **Cause:** the scan visits the whole partition, but emptied the ring only after selected rows, and only up to twice their bytes.
- **Fix:** the scan empties the ring after every hash segment. The limit applies only afterwards, when the listener runs: twice
  the snapshot or the backlog, whichever is larger.
- **Cost:** the heap holds the changes that arrive during the scan, up to 512 MiB.
- **Test:** `SubscriptionMemoryTest.scanEmptiesRingWhileItSkipsRowsOfOtherRoutingKeys`.
