# One delayed clock sample extended the retention at a change of epoch

- **Found by:** model-run code review of the partition's clocks, and reproduced in a unit test. It was not run on real processes.
- **Symptom:** With a sample that a pause had delayed by 1.5 s, the lower clock advanced by 3.5 s instead of 5 s. Rows would outlive
  their retention by that difference, which exceeds the allowed eighth only for a short one. None expired early.
- **Cause:** Each host's samples give a range for the elapsed time. The least lower bound was taken, which is that of the widest range.
- **Fix:** If all ranges overlap, the greatest lower bound is taken. If they do not, a clock is wrong, and the least is taken as before.
- **Rejected:** Always taking the greatest. One monotonic clock that jumps would expire rows early.
- **Cost:** None.
- **Test:** `PartitionTimeTest.delayedSampleDoesNotShortenElapsedTimeThatAnotherHostProves`; `monotonicClockThatJumpsOnOneHostAddsNoElapsedTime` guards the fix.
