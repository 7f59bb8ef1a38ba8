# Bug N27: a trade that was booked without its order was booked again by its report

**Found by** an independent model-run retest of the gateway's fixes.

**How it showed.** The position counted the trade twice.

**Cause.** The report raised its order's total, so the fix of [bug 57](bug-057-two-processors.md) took it for another trade with the
same id.

**Fix.** The report only counts such a trade for its order, or halts the book if the id has no date.

**Cost.** A flag in each row of `risk.trades`.

**Test.** `ReportProcessorTest.countsTradeThatWasBookedWithoutItsOrder`.
