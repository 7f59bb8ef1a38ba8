# O21: an import after an upgrade misses an undated fill that equals a correction

**Found by.** The manual admitted it; independent, model-run testing listed it as a wrong answer.

**Symptom.** The position lacks a fill that release 0.1 or 0.2 booked after the file's cutoff.

**Cause.** Those releases stored no time for a fill. The import refuses a book whose quantity differs from the file's, so the fill goes unnoticed only if the file differs from the cutoff's position by exactly as much, or if its id has expired.

**No fix exists.** Take a stored quantity of 130 with one undated fill of 30, and a file with 130. If the fill preceded the cutoff, 130 is right. If it followed, and the back office has corrected 100 to 130, 160 is.
The rows and the file are equal in both histories, and the first is each ordinary upgrade. [The decision](../decisions/limits-check.md) has the options that were tried. `--as-of now` on a file that includes every fill avoids the question.

**Test.** `CutoffAndStatementTest.addsUnloggedFillThatEqualsCorrectionInFile` is expected to fail. `refusesCutoffThatMayPrecedeFillOfEarlierRelease` has the cases that are refused.
