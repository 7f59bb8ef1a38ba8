# Bug 238: an allowance's orders are dated after a halt that they preceded

**Found by** independent, model-run testing.

**How it showed.** A holder's link failed for 4 s, and its desk was halted meanwhile. The archive showed a dozen orders as accepted 3 s after the halt.

**Cause.** A record carried its age when the report was built, and the owner subtracted that from the time at which the report ran.

**Fix.** The check stores its time. Each reply has the owner's wall time, so the round trip bounds the owner's clock; within those bounds the holder takes its own clock.
The holder's clock alone would add the hosts' offset to every record. The reply's time alone is early by the delay of a slow reply.

**Cost.** None. The error is at most the smaller of the last round trip and the offset of the two clocks.

**Test.** `AllowanceCheckTest.recordHasTimeOfItsCheck`.
