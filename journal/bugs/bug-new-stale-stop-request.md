# A `stop` request stopped the next start when a paused seed resumed

- **Found by:** independent model-run testing of the operator's commands.
- **Symptom:** A seed was suspended during `stop`. When it resumed 12 s after the restart, every member terminated.
- **Cause:** Requests expired in active time, which stands still in a pause, and the coordinator obeyed any process. `accept-loss`
  had the same mistake.
- **Fix:** Requests expire by the clock. For a host whose clock stood still too, the coordinator ignores a process that has
  expired, and that process drops its requests once it knows.
- **Cost:** None.
- **Test:** `OutageCasesTest.stopRequestOfPausedMemberDoesNotStopTheNextStart`.
