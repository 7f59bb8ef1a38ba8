# An import failed after 16,000 fills since its cutoff

- **State:** Partly fixed.
- **Found by:** the project's own reading, during the work on bug 262.
- **How it showed:** On three members of 0.4, `import --overwrite --as-of` after 20,000 fills ended with `one update may access at most 4096 rows`. A hot key has that many in under a second.
- **Cause:** One update sums the execution log since the cutoff, and a row had 4 entries.
- **Fix:** Executions of one millisecond are one entry, and merged rows have about 2,300. The same import passed after 40,000 fills, with the right quantity.
- **Still open:** By calculation, 4,096 rows are now 2.5 hours of a position with a fill in every millisecond. Pages that 0.4 wrote are not merged. The call decodes every entry, and was not timed at that size.
  A sum and a minimum trade time in each merged row, with links that skip 16 rows, would make it logarithmic.
- **Tests:** `ExecutionLogTest.sumsManyExecutionsFromFewRows`. `sumsTradingDayOfHotPositionWithinTheRowLimit` is expected to fail.
