# Bug 285: a symbol with a leading dash, and a price with an exponent, were refused

**Found by.** Independent, model-run testing.

**Symptom.** A broker's file with `-XYZ270115C50` could not be imported with any option. Nor could the price `9.92500E+01` (O123).

**Cause.** No name could begin as a formula does. Each positive exponent counted as a sign of dropped digits.

**Fix.** An instrument's symbol may begin with `-` or `@` if it has no operator or bracket. An export writes it after an apostrophe, which import removes. Removing the dash instead would have
given a name that the broker's ticks and reports lack. A number with an exponent is read if its digits reach the units.

**Cost.** `1.5E+03` is still refused, because it may stand for 1,549.

**Test.** Rows of `RealFileTest`.
