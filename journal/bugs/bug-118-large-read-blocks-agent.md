# Bug 118: large reads run on the agent, and cause failovers

- **Found by:** independent model-run testing of the limits.
- **Symptom:** eight threads that read 200,000 rows each caused hundreds of new epochs in 20 s.
- **Cause:** the agent repeated a refused read itself, whatever its size, and its budget counted reads.
- **Fix:** for a read that exceeds one message, the agent only waits until the copy is fresh. A callback thread then
  reads the rows. The budget of the other reads counts rows and bytes.
- **Not chosen:** reading in slices on the agent, which would still spend half of its time on that load.
- **Cost:** such a read needs a callback thread.
- **Test:** `ForwardedReadTest.agentLeavesOversizedReadToExecutor`.
