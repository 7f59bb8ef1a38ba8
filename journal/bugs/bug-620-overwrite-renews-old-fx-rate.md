# An overwrite with an old export renewed its FX rate

**Found by** independent, model-run testing, as a lead; then reproduced on real processes.

**Symptom.** The export's rate replaced a later one, and got that one's time: 5,111 ms too late in the reproduction.

**Cause.** A rate's time also orders the rates, so `setFxRate` never decreases it.

**Fix.** The processor ignores a backdated rate that is not later than the stored one, and the import prints that. A check in the command alone would miss a rate that is published during the import. Storing the earlier time would leave the books on the later rate, because they accept only later terms.

**Test.** `ExportStateTest.overwriteWithExportKeepsLaterFxRate`.
