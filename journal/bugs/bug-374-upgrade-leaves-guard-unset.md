# After an upgrade, the firm's limit and halt missed new books until somebody ran `limits`

**Found by** independent, model-run testing of the fixes.

**Symptom.** A halted firm with a limit of 1,000 granted 500,000 in a book that was created after the upgrade. And once `limits` had run, a book that release 0.4 had detached refused every order (375).

**Cause.** Only a change or a display of the firm published [its guard](../decisions/firm-guard.md). Release 0.4 stored no flag for a detachment.

**First fix.** A checker, `import` and `set-limit --create` published a missing guard. That missed a program that calls `CREATE_BOOK` and `RESERVE_ORDER` itself.

**Fix.** Those three cases are deleted. Every member publishes a missing guard [at its join](../decisions/upgrade-at-join.md), before its first call. Before a limit is published, each removed book that needs no verification is marked as detached.

**Cost.** A join fails if the guard cannot be published within `join_timeout`.

**Test.** `FirmControlsTest.joinAppliesFirmLimitOfEarlierReleaseAndKeepsDetachedBook` and `joinAppliesFirmHaltOfEarlierReleaseOnceCoordinatorReturns`; `JoinHookTest`.
