# Bug 281: the morning import kept an expired FX rate without a word

**Found by.** Independent, model-run testing.

**Symptom.** The import completed, and each order in EUR was `NO_VALID_MARK`.

**Cause.** A rate that the file lacks is the cluster's, whatever its age. The manual said that an import renews the marks.

**Fix.** The import names the expired currencies, their books and the option, and `get` names the cause. Renewing the rate would have permitted orders at yesterday's rate. Refusing the file would have stopped
every firm whose FX feed starts after its import.

**Cost.** None.

**Test.** `NamedImportTest.importNamesExpiredRateOfCluster`.
