# Bug 660: a close beside one crash ends as `CLOSED`, although the cluster needs that directory

**Found by.** Independent, model-run testing of the fix of O65.

**Symptom.** Of three hosts, A closes, and B is killed 50 ms later. A exits after about 6 s as `CLOSED`, with no warning, and is still a voter and a replica.
B restarts and cannot rejoin, so no partition serves until A is started again. Nothing is lost. It failed 3 of 3 runs; release 0.4 does the same.

**Cause.** Once B has expired, `Departure` finds too few hosts for a handover, and ends the leave as it does in a cluster that was always too small. With two crashes the leave times out instead, and ends as `FAILED`.

**Open.** No fix was tried. A leave that ends while its member holds a needed vote should say so, in both cases.

**Test.** `DepartureTest.leaveBesideCrashFailsIfClusterNeedsItsVote` is expected to fail.
