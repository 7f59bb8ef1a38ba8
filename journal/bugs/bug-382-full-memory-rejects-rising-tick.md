# Bug 382: a full row memory rejects rising ticks in a book with an allowance

**Found by** independent, model-run testing of the fix of bug 207.

**How it showed.** Falling ticks applied and rising ones did not, so every process read too low an exposure.

**Cause.** The fix of bug 207 inserts a row at an instrument's first rise, and a full row memory rejects every insert.

**Fix.** While the memory is low, a rise inserts nothing. For two epochs, an instrument without a row is assumed to have risen by the book's largest rise, so such rises compound.
Exempting `MARK` from the memory limit would have been exact, but would also let ticks create positions without a bound.

**Cost.** While the memory is low, allowances can count at far more than their true worst case. Books refuse orders then in any case. A dead holder's stays that high until its release.

**Test.** `FullMemoryTest.risingTicksApplyAndRevalueSilentAllowance`.
