# A repeated `resume --firm` left books halted, and exited with 0

**Found by** independent, model-run testing of release 0.4.

**Symptom.** The first command missed an unavailable partition, and asked for a repetition. That printed `firm has no halt.`, and 7 of 40 books stayed halted.

**Cause.** The command took its default reason from the firm's halts, which the first run had cleared.

**Fix.** Every resumption of the firm, also one that finds no halt, clears each copy whose reason the firm does not have. So the work follows from the stored state, and not from the arguments.

**Cost.** None.

**Test.** `OutageCommandsTest.repeatedResumptionNeedsNoReason`; `FirmControlsTest.resumptionClearsWhatEarlierOneHasMissed`.
