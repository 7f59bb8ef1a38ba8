# Bug 228: the rate of a penny was read as that of a pound

**Found by.** Independent, model-run testing.

**Symptom.** `--fx-rate GBp=0.0125` gave an exposure of 875 for 87,500.

**Cause.** The code was converted to upper case, and the multiplier was divided by 100 again. A column's rate on a `GBX` row had the same effect, and a rate that no row uses was ignored.

**Fix.** The option refuses a hundredth, a currency twice, and one that no row has. A column's rate that is only beside hundredths needs evidence that it is the whole unit's. See [the decision](../decisions/terms-without-defaults.md).

**Cost.** A script that passes rates which the file does not need must omit them.

**Test.** Rows of `RealFileTest`.
