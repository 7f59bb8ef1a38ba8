# Bug 278: idle allowances overflow a desk's sum

**Found by** independent, model-run testing.

**How it showed.** 17 books without a net limit each had an allowance without a maximum. `limits` failed, and after a desk limit was set, every order threw.

**Cause.** Each allowance took 1/16 of `Long.MAX_VALUE`. The sums threw, and an allowance shrinks only after a complete sum.

**Fix.** Worst cases and their sums saturate at `Long.MAX_VALUE`, which exceeds every limit and which no negative term lowers. An allowance holds at most 2^48, so that sums stay meaningful.

**Cost.** An allowance holds at most 28 billion currency units.

**Test.** `AllowanceCheckTest.unlimitedAllowancesLeaveDeskUsable` and `sumOfLargeBooksSaturates`.
