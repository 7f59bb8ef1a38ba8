# Bug 144: the hot-key meter missed the busiest key

**Found by** independent model-run testing of the limits and guards.

**How it showed.** A key with 1% of a primary's load was missing in half of the samples.

**Cause.** The 64 slots of the Space-Saving table evict any key below 1/64 of the load.

**Fix.** Every sampled key of a window is counted. One request in 64 is sampled, so the update rate bounds the table.

**Cost.** At most 6,250 keys in each of two windows at 200,000 updates/s on one primary.

**Test.** `HotKeySamplerTest.findsBusiestKeyWithOnePercentOfTheLoadInEveryWindow`.
