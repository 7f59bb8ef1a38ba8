# Bug 541: an import subtracted a bust without a time twice

**Found by.** Independent, model-run testing.

**Symptom.** A trade preceded a file's cutoff, and its bust followed it. The file omitted the trade. After `import --overwrite` the book held 20 instead of 100, was not halted, and granted 900 with 100 of headroom.

**Cause.** An import halts a book whose log has an amendment of a trade before the cutoff. The bust processor took the trade's time only from its own arguments, and logged the present time if they had none.

**Fix.** The trade processor stores the trade's time, or that of its booking, and the bust uses it. A trade of unknown time counts as before every cutoff.
The time takes an unused field of the row, so rows do not grow. Earlier releases left 0 or a small counter there, which reads as such an unknown time.

Further testing found that a time in microseconds was stored as given, and so never preceded a cutoff (642). An implausible time now counts as none.

**Test.** `TradeTimesTest.importHaltsBookOnlyIfBustedTradeMayPrecedeCutoff`. The tester's script passes on real processes.
