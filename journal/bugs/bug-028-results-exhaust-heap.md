# Bug 28: pipelined updates with large results exhaust the owners' heap

- **Found by:** an independent model-run review of the design.
- **Symptom:** six callers with 8,000 calls in flight and results of 4,000 bytes ended owners with an `OutOfMemoryError`.
- **Cause:** a send window charged only the arguments, so it admitted 10 MB of results for each caller and primary.
  Every replica kept them, with no total.
- **Fix:** each result carries the length of its log entry. A caller keeps a mean for each processor, and charges half of the result and
  an eighth of the writes. That learns too late if results grow suddenly, so a result with a string or bytes is always charged 200
  bytes. One such burst can still bring 3.5 MiB of results from each caller, and 42 MiB from all, to a primary with up to 96 members.
  Repeated requests are charged anew, or their results would be lost in the same burst as the first ones.
- **Failed attempts:** a primary that dropped requests beyond 16 MiB of stored results. Each round then waited for a retry timeout,
  and the simulated callers' updates ended as `UNKNOWN`. Charging whole entries cut a hot key with rows of 3,000 bytes
  from 30,000 to 4,400 updates/s at a tick of 4.8 ms.
- **Cost:** two bytes for each result. The first round trip of a processor carries about 60 calls for each primary.
  Calls with long results or writes have a shorter pipeline: one caller's hot key with rows of 3,000 bytes, at a tick of 4.8 ms,
  reached 22,300 and 22,600 of 30,000 updates/s. The release had reached 29,800 in an earlier run.
- **Test:** `LargeEntryTest` and `SendWindowTest`.
