# Bug 96: takeovers by snapshot restart without end

- **Found by:** independent model-run testing of storage.
- **Symptom:** with 1,024 partitions, an old directory and a link of 1 Gbit/s, hundreds of partitions never opened.
- **Cause:** a takeover gave up its source after 500 ms without a response, although its request was still waiting for its turn.
  The server likewise forgot a transfer after 2 s.
- **Fix:** a source is lost only after four unanswered requests, and the wait for a turn counts as progress for the coordinator.
  The server's timeout grows with the number of partitions. With many transfers, a response has fewer chunks, which bounds their memory.
- **Not chosen:** loading only a few replicas at a time. An urgent failover would then wait behind the snapshots of learners.
- **Cost:** an abandoned transfer is kept for up to 24 s instead of 4 s.
- **Test:** `CatchUpTest.sourceIsSilentOnlyIfRequestsHaveBeenSent`.
