# Bug O27: a statement could have only some of the amendments of a spread's legs

**Found by.** The project's own reading; independent, model-run testing listed it as open.

**Symptom.** The book resumed with one leg busted.

**Cause.** Nothing said that the venue had finished amending.

**Fix.** Partly. A statement that brings an unknown amendment of the last 60 s is stale, so another follows it.

That covered only the time of one statement, which is tens of milliseconds. Now a recent amendment of a leg is counted as a trade's leg is, in an order without a quantity. The book stays unreconciled until each leg has as many amendments,
or for 5 s and a statement. A venue that amends all legs resumes as early as before.

**Still open.** If the venue amends the second leg over 5 s later, the book resumes with its true position at that moment. A venue may amend one leg alone, and no report or entry says whether another will follow, so any wait is either too short or endless. `grantsNothingBeforeBustOfSecondLegThatIsMinutesLate` is expected to fail.
Reserving the other legs' reversal for good was rejected: after each true bust of one leg, the book would differ from its venue until an operator ended that.

**Cost.** One statement. The amendment of one leg alone stops its book for about 6 s.

**Test.** `StatementCheckTest.statementBetweenAmendmentsOfLegsResumesNothing`, `statementBeforeBustOfSecondLegResumesNothing`, `bustOfOneLegAloneResumesAfterTimeoutAndStatement`.
