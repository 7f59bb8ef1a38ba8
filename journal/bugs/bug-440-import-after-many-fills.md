# An import failed after 16,000 fills since its cutoff (bugs 440 and 471)

- **State:** Fixed, except for executions that 0.4 has logged in one position.
- **Found by:** the project's own reading, during the work on bug 262 (440), and by independent, model-run testing of the packed log (471).
- **How it showed:** On three members of 0.4, `import --overwrite --as-of` after 20,000 fills ended with `one update may access at most 4096 rows`, and the book stayed unreconciled. With the packed log, 128 positions of 2,558 fills still did.
- **Cause:** One update sums the execution logs of 128 positions since the cutoff, and a row had 4 entries. Merged pages leave up to 30 short rows in each position.
- **Fix:**

  | Step | Effect |
  | --- | --- |
  | One entry for each millisecond; merged pages | A row has about 2,300 entries. By calculation, 4,096 rows are 2.5 hours of a hot position. |
  | A summary beside each such row, of up to 64 rows. It is used only if all their times follow the cutoff. | 450,000 entries take under 40 rows. By calculation, a hot position's day takes about 300, and its week 1,100. |
  | The import halves a batch that exceeds the limit. | The positions no longer share the 4,096 rows. |

- **Still open:** Pages of 0.4 are never merged, so one position with 16,000 such executions since the cutoff fails as before. That ends with the first file from after the upgrade. A fix needs a migration in several updates.
- **Tests:** `CutoffAndStatementTest.loadsBatchWhoseLogsExceedTheRowsOfOneUpdate`, and in `ExecutionLogTest` `sumsManyExecutionsFromFewRows` and `skipsMergedRowsByTheirSummaries`. `sumsManyExecutionsOfRelease4FromFewRows` is expected to fail.
