# Bug 229: a price in cents turned off the check for a missing multiplier

**Found by.** Independent, model-run testing.

**Symptom.** Ten grain futures at 450.25 cents got the permanent multiplier 0.01: an exposure of 45 for 225,125.

**Cause.** The price's unit and the contract's size shared one variable.

**Fix.** They are separate. A new name that is no share needs a multiplier that is stated or that its market value shows. That also refuses a flat row, a value of 0, and a value from which
`--derive-prices` would have made the price; each had registered a multiplier of 1. A `Point Value` beside cents needs a market value. See [the decision](../decisions/terms-without-defaults.md).

**Cost.** Such rows need `--multiplier` or `--derive-multipliers` once.

**Test.** Rows of `RealFileTest`.
