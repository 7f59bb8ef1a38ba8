# Resuming the firm cleared a 0.4 book's own halt that starts with `firm: `

**Found by** independent, model-run testing, as a lead; then reproduced with an upgrade from 0.4.

**Cause.** Release 0.4 allowed that prefix in a book's own halt, and stored it exactly as a copy of the firm's. A resumption cleared every copy whose halt the firm lacks, and an import restored no copy.

**Fix.** A new copy is stored with a plus sign before its time, which changes neither the schema nor the parser. A halt without it is cleared only by the resumption of its own reason, as in 0.4.
An import gives a book the halt `import: a halt that the firm lacked` for each prefixed one that the export's firm does not have. Keeping the text behind another prefix could exceed the 200 bytes of a reason.

**Rejected.** Clearing only the copies of the resumed reason would contradict `FirmControlsTest.resumptionClearsWhatEarlierOneHasMissed`.
Renaming such halts when a member joins would also rename the copies that an interrupted resumption has left, since its repetition joins first.

**Cost.** If the resumption of a firm's halt from 0.4 misses a partition, its repetition needs `--reason`. Until then those books stay halted.

**Test.** `FirmControlsTest.resumptionKeepsOwnHaltOfEarlierReleaseWithFirmPrefix` and `resumptionClearsCopyOfEarlierRelease`; `ExportStateTest.importRestoresOwnHaltOfEarlierReleaseWithFirmPrefix`.
The first had set its halt through the processor, which now marks it. It writes the row of 0.4 instead.
