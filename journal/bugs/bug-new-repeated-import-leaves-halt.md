# The repetition of an interrupted import left its books halted

**Found by** `ImportPrefixTest`, at prefix 11 of 43.

**Symptom.** An export with other limits was imported, and stopped after it had created a book. The repetition restored every limit and printed `is complete`, but the book stayed halted until `reconcile --clear-halt`.

**Cause.** The import halted such a book with the reason `unspecified`, which a report's halt has too. So a later run could not tell that the halt was its own.

**Fix.** That halt has its own reason, which every run ends once it has restored the limits. So it also never ends a halt that a report has caused meanwhile.

**Cost.** None.

**Test.** `ImportPrefixTest`.
