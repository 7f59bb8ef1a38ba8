# Bug 29: forwarded reads starve other partitions and fill the heap

- **Found by:** independent model-run testing of the API, of reads and of recorded histories.
- **Symptom:** with hundreds of forwarded reads in flight, reads of the higher partitions ended as `UNAVAILABLE`, and the heap grew by 10 MiB/s.
- **Cause:** each duty cycle visited the partitions from 0 until its budget was spent, and charged reads that only awaited
  the primary. Answered reads left their queue only in that loop.
- **Fix:** an answered read leaves its queue at once. The loop continues where the last one stopped, and charges only the
  rows and bytes that it reads. An oversized read no longer keeps its share of the reads that a partition may send.
- **Saturation:** one reproduction runs four cold JVMs on few cores. Right after the fix, updates and reads of all members timed out
  in its first 10 s, as they did in the release; with a tenth of its update rate, no read was refused. Three later runs on three
  cores, without a change to the reads, refused no read and kept the heap at 8 to 9 MiB. Between 847 and 5,431 of the owners' updates
  failed in each, which was not traced.
- **Cost:** one hash set entry for each waiting read.
- **Test:** `ForwardedReadTest.readsThatAwaitOnePrimaryDelayNoRetryOfOtherPartitions`.
- **Run again:** two of the three reproductions passed. The third, with four cold JVMs on 4 shared cores, passed once in four runs, and refused 26 to 337 reads in the others, of about 2M.
  The heap stayed at 9 to 10 MiB in all. In the run that was examined, every refusal came in the first 5 s, when updates stopped for 1 s too. The starvation itself did not return.
