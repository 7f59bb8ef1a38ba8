# Open: resuming the firm clears a 0.4 book's own halt that starts with `firm: `

**Found by** independent, model-run testing, as a lead. It is reproduced only in a unit test.

**Cause.** Release 0.4 allowed that prefix in a book's own halt, and stored it exactly as a copy of the firm's. A resumption now clears every copy whose halt the firm lacks, and an import restores no copy.

**Rejected.** Clearing only the copies of the resumed reason, as 0.4 did, would contradict `FirmControlsTest.resumptionClearsWhatEarlierOneHasMissed`.

**Left to try.** Mark the copies that 0.5 writes in the stored halt, and clear an unmarked one only by its own reason.

**Test.** `FirmControlsTest.resumptionKeepsOwnHaltOfEarlierReleaseWithFirmPrefix`, expected to fail.
