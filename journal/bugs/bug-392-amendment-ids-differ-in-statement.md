# Bug 392: a live correction overrode a newer one that a statement listed under another id

**Found by.** Independent, model-run testing of the fix of [223](bug-223-statement-reverts-newer-correction.md).

**Symptom.** With whole seconds and standard trade reports, a reconciled book had 90 instead of 900.

**Cause.** Such a statement gives an amendment another id than its live report. The live one then counted as not listed, and so as the newest.

**Fix.** A version has one id of each kind. An amendment with an unknown id is the first version with its time and quantity that no report of its kind has matched.

**Cost.** 8 bytes for each amendment.

**Test.** `StatementCheckTest.amendmentWithOtherIdInStatementKeepsItsIndexAmongEqualTimes`.
