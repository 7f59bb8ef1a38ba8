# Bug O27: a statement could have only some of the amendments of a spread's legs

**Found by.** The project's own reading; independent, model-run testing listed it as open.

**Symptom.** The book resumed with one leg busted.

**Cause.** Nothing said that the venue had finished amending.

**Fix.** Partly. A statement that brings an unknown amendment of the last 60 s is stale, so another follows it.

**Still open.** If the venue amends the second leg only after that statement too, the book resumes with its true position at that moment. A venue may amend one leg alone, and no report or entry says whether another will follow, so any wait is either too short or endless. `statementBeforeBustOfSecondLegResumesNothing` is expected to fail.

**Cost.** One statement.

**Test.** `StatementCheckTest.statementBetweenAmendmentsOfLegsResumesNothing`.
