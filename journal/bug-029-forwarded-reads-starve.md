# Bug 29: forwarded reads starve other partitions and fill the heap

- **Found by:** independent model-run testing of the API, of reads and of recorded histories.
- **Symptom:** with hundreds of forwarded reads in flight, reads of the higher partitions ended as `UNAVAILABLE`, and the heap grew by 10 MiB/s.
- **Cause:** each duty cycle visited the partitions from 0 until its budget was spent, and charged reads that only awaited
  the primary. Answered reads left their queue only in that loop.
- **Fix:** an answered read leaves its queue at once. The loop continues where the last one stopped, and charges only the
  rows and bytes that it reads. An oversized read no longer keeps its share of the reads that a partition may send.
- **What remains:** one reproduction saturates four cores with four cold JVMs. In its first 10 s, updates and reads of all members still time
  out, as they do in the release. With a tenth of its update rate, no read was refused.
- **Cost:** one hash set entry for each waiting read.
- **Test:** `ForwardedReadTest.readsThatAwaitOnePrimaryDelayNoRetryOfOtherPartitions`.
