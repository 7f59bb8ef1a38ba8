# A former owner's kept replicas made the cluster reject inserts

- **Found by:** independent, model-run testing of release 0.4.
- **How it showed:** A member restarted with `own_partitions=false` and a small `max_row_memory`. It loaded its old replicas, and 300 of 300 inserts were rejected.
- **Cause:** Any member with a replica announced that it was full, although no update reaches an unassigned replica.
- **Fix:** Only a member with an assignment announces it.
- **Not done:** Discarding those replicas sooner. The flag that would decide it is also false for an owner that lacks a processor for a while, and the replicas can be the only other copy.
- **Test:** `RowMemoryTest.keptReplicasOfFormerOwnerRejectNoInserts`, and the script.
