# Bug 99: a subscription to an empty table exhausts the heap

- **Found by:** independent model-run testing of the API.
- **Symptom:** after a few pauses of 2 s under load on another table, the subscriber's member failed with an `OutOfMemoryError`.
- **Cause:** `PartitionFeed` kept the unreleased writes of every table and routing key, up to 16 MiB for each partition.
- **Fix:** it keeps only what a subscription selects, so each subscription has its own start position. All feeds share
  32 MiB; one that would grow beyond that signals an overflow.
- **Cost:** a subscription to very busy tables overflows sooner after a pause.
- **Test:** `SubscriptionMemoryTest`.
