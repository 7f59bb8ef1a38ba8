# Bug 60: a bust's price became a valid tick

**Found by** independent model-run testing of the risk model and the gateway.

**How it showed.** After a tick at 0, the bust of a trade at 0.01 let a sell of 1,000,000 pass a limit of 20,000.

**Cause.** The bust wrote its price into a position whose mark was 0, and kept the tick's flag and age.

**Fix.** It clears both. A write time of 0 is now invalid under any maximum age.

**Cost.** None.

**Test.** `MarkEffectTest.bustAfterTickAtZeroSetsNoValidMark`.
