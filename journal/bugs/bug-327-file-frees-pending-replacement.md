# Bug 327: a statement file released a pending replacement

**Found by.** Independent, model-run testing.

**Symptom.** Its confirmation left 18,000 of granted buys under a limit of 10,000.

**Cause.** A file cannot say that a replacement is pending, and each row counted as not pending.

**Fix.** A file ends only a replacement that holds no more than its entry. It keeps that of an omitted order which may have been filled in the last 60 s. Releasing it unless the venue had reported it as pending was rejected: that report is optional, and can be lost.

**Cost.** Where only files are applied, a lost replacement that holds more stays until its order ends, and the order cannot be replaced again.

**Test.** `ArrivalOrderTest.checksEveryInterleaving`, with `own a 20; request a 100; fill a 20; replace a 100`.
