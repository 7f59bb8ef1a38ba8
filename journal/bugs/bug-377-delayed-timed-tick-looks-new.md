# A delayed tick with a `markTime` counted as fresh

**Found by** independent, model-run testing of the fixes.

**Symptom.** A tick was delayed for 14 s, and then permitted orders under a `max_mark_age` of 5 s.

**Cause.** The fix of [205](bug-205-isolated-publisher-restores-old-rate.md) left such ticks on `MARK`, because their own time orders them. It does not date them.

**Fix.** Every tick of a publisher carries its publication time.

**Cost.** 8 bytes for each of its updates.

**Test.** `DelayedPublisherTest.delayedTickWithTimeOfItsOwnKeepsItsAge`.
