# Bug 32: a repeated or racing correction undid a fill

**Found by** independent model-run testing of earlier leads.

**How it showed.** A correction from 0 to 100 ended as `UNKNOWN`, a sell of 100 followed, and the repetition set 100 again. A buy
that reached exactly the file's quantity passed as no difference.

**Cause.** The correction compared a quantity, which fills can restore.

**Fix.** A position has a `fillChecksum` that only fills change, and the import's corrections compare it. A fill that creates a
position with the file's quantity is the same mistake; the import now fails if it creates fewer positions than its comparison
found missing.

**Other options.** The position's sequence or row version would need no new field, but every tick changes them, so a running feed
would fail each import.

**Cost.** 4 bytes for each position. The three-argument `QuantityArguments` still compares only the quantity.

**Test.** `ValuationTest.repeatedCorrectionKeepsFillThatRestoredExpectedQuantity`,
`RepeatedImportTest.fillThatReachesQuantityOfFileFailsImport` and `fillThatCreatesPositionWithQuantityOfFileFailsImport`.
