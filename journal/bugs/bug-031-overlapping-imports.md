# Bug 31: overlapping imports undid fills, or completed a half-loaded name

**Found by** independent model-run testing of the operator's commands.

**How it showed.** A paused overwrite resumed after its repetition had completed, and undid 100 trades. With two files, the first
to end completed the name while the other was loading.

**Cause.** The command read the name's state once, and wrote it with unconditional puts.

**First fix.** The processor `risk.advance_import` gives the name to the latest run. A run checks its claim after the comparison,
between loads every 200 ms, and at the completion. Corrections cannot undo a fill since [bug 32](bug-032-correction-undoes-fill.md).

That claim is in one partition, so it did not fence the loads that an overtaken run had in flight. Nor did it order runs of different
names, although the default name is the file's. A test showed a paused overwrite replacing the limit and the mark of a corrected file
that had completed another name.

**Fix.** Before its comparison, a run also claims each book, in that book's partition. Every load goes through `risk.load_book`, which
checks the claim in the same update. A load of an earlier run therefore precedes the later run's comparison, or is rejected. An overtaken
run no longer makes the name incomplete again, since it cannot have changed what the later one loaded.

A run takes a book from another run of its name by compare-and-set, and checks its claim of the name between reading the holder and
replacing it. So a delayed claim never takes a book from a later run. Between names, the order of the claims in each book decides.

**Other options.** Refusing the second run would leave a name locked by a killed one. A run number from one counter is simpler, but after
an accepted loss of the counter's partition, the books would refuse every import. Comparing the old mark in each load fails when the later
file confirms that mark. One claim for all names would refuse a limit file beside a position file.

**Cost.** Two processors, one update for each book of an import, and a replica-only row for each book and name, plus four for each book,
kept for 7 days. Two `--partial` files under different names may both set one mark; as with consecutive imports, the last load stays.

**Test.** `ImportFenceTest`; `RepeatedImportTest.overtakenOverwriteChangesNothingAfterCompletionOfOtherFile`,
`overtakenOverwriteKeepsFillsAfterTheOthersCompletion`, `overtakenImportLeavesNameOfOtherFileIncomplete`.
