# A cluster's own export gives a cutoff to a position with only ticks

**Found by** independent, model-run testing.

**Symptom.** A book had only a limit and a tick, and its venue filled 400 before any gateway had logged on. After the morning's import of the cluster's own export, the first statement left the position at 0.

**Cause.** The export lists such a position as flat. Its import gave the book no cutoff ([219](bug-219-partial-import-replaces-cutoff.md)), but [a new quantity of 0 in a new book](../decisions/cutoff-of-a-position.md) got its own.

**A fix that was undone.** An export's quantity of 0 gave no cutoff to a position that ticks had created. The next test found bug 860: another cluster, whose application had created the book and published a tick, imported a truly flat position.
Its first statement booked an earlier sale again, and 8,500 was granted with a limit of 5,000. That takes only an ordinary move to a new cluster, while 743 needs a fill before a book's first logon.

The two exports are equal. Telling them apart needs a column for positions that have only ticks, or the exporting cluster's identity; neither was built. Omitting those positions was rejected, because another cluster needs their marks.

**Tests.** `ExportStateTest.ownExportGivesNoCutoffToPositionWithOnlyTicks` is expected to fail. `flatExportOfOtherClusterGivesCutoffToPositionWithOnlyTicks` guards against 860.
