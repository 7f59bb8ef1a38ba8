# Bug 284: import refused CNH, also in the cluster's own export

**Found by.** Independent, model-run testing.

**Symptom.** A file with `CNH` was refused, and the advice would have valued yuan as the base currency.

**Cause.** The reader knew only the JDK's currencies, and the registry accepts any 3 to 5 capital letters.

**Fix.** `CNH` is known. Any other such code counts as the base currency or with a rate, so that an unknown name of a hundredth, such as `PENCE`, is never taken for the file's only currency.
In an export, `GBX` is the registered currency and no hundredth, and a book's name needs no letter.

**Cost.** None.

**Test.** Rows of `RealFileTest`.
