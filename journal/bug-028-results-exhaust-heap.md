# Bug 28: pipelined updates with large results exhaust the owners' heap

- **Found by:** an independent model-run review of the design.
- **Symptom:** six callers with 8,000 calls in flight and results of 4,000 bytes ended owners with an `OutOfMemoryError`.
- **Cause:** a send window charged only the arguments, so it admitted 10 MB of results for each caller and primary.
  Every replica kept them, with no total.
- **Fix:** each result carries the length of its log entry. A caller keeps the mean of each processor, which starts at 4 KiB,
  and charges what exceeds 256 bytes. That learns too late if results grow suddenly, so a result with a string or bytes is
  always charged at least 512 bytes. All callers' windows to one primary then hold at most 21 MiB of results, with up to 96 members.
  Repeated requests are charged anew, or their results would be lost in the same burst as the first ones.
- **Failed attempt:** a primary that dropped requests beyond 16 MiB of stored results. Each round then waited for a retry timeout,
  and the simulated callers' updates ended as `UNKNOWN`.
- **Cost:** two bytes for each result. The first round trip of a processor carries about 60 calls for each primary.
  Calls with long results or writes have a shorter pipeline.
- **Test:** `LargeEntryTest` and `SendWindowTest`.
