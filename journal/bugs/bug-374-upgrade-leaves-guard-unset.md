# After an upgrade, the firm's limit and halt missed new books until somebody ran `limits`

**Found by** independent, model-run testing of the fixes.

**Symptom.** A halted firm with a limit of 1,000 granted 500,000 in a book that was created after the upgrade. And once `limits` had run, a book that release 0.4 had detached refused every order (375).

**Cause.** Only a change or a display of the firm published [its guard](../decisions/firm-guard.md). Release 0.4 stored no flag for a detachment.

**Fix.** A checker that finds a limit of the firm and no guard publishes it, and so do `import` and `set-limit --create`. Before a limit is published, each removed book that needs no verification is marked as detached.
A program that calls `CREATE_BOOK` itself, while no such checker or command has run, still gets the old behaviour: no code of the risk model runs at a member's start.

**Cost.** One more update for each import and `--create` in a firm that has never had a halt or a limit.

**Test.** `FirmControlsTest.checkerAppliesFirmLimitOfEarlierReleaseAndKeepsDetachedBook`.
