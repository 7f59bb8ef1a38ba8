# Bug N20: ten more scale notes were accepted

**Found by** a second round of independent model-run testing of the import.

**How it showed.** Titles such as "in '000", "(k)", "x100" and "per 100" passed with unscaled totals.

**Cause.** The fix of [bug 35](bug-035-misread-files.md) did not list these spellings.

**Fix.** They are refused too. The file of bug 35 has the later, general rule.

**Cost.** More titles are refused.

**Test.** `ColumnMeaningTest`.
