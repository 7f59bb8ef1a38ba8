# A cluster's own export gave a cutoff to a position with only ticks

**Found by** independent, model-run testing.

**Symptom.** A book had only a limit and a tick, and its venue filled 400 before any gateway had logged on. After the morning's import of the cluster's own export, the first statement left the position at 0.

**Cause.** The export lists such a position as flat. Its import gave the book no cutoff ([219](bug-219-partial-import-replaces-cutoff.md)), but [a new quantity of 0 in a new book](../decisions/cutoff-of-a-position.md) got its own.

**Fix.** An export's quantity of 0 gives no cutoff to a position that ticks have created. Omitting those positions from the export was rejected, because another cluster needs their marks.

**Test.** `ExportStateTest.ownExportGivesNoCutoffToPositionWithOnlyTicks`.
