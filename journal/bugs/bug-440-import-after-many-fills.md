# An import failed after 16,000 fills since its cutoff (bugs 440 and 471)

- **State:** Fixed.
- **Found by:** the project's own reading, during the work on bug 262 (440), and by independent, model-run testing of the packed log (471).
- **How it showed:** On three members of 0.4, `import --overwrite --as-of` after 20,000 fills ended with `one update may access at most 4096 rows`, and the book stayed unreconciled. With the packed log, 128 positions of 2,558 fills still did.
- **Cause:** One update sums the execution logs of 128 positions since the cutoff, and a row had 4 entries. Merged pages leave up to 30 short rows in each position.
- **Fix:**

  | Step | Effect |
  | --- | --- |
  | One entry for each millisecond; merged pages | A row has about 2,300 entries. By calculation, 4,096 rows are 2.5 hours of a hot position. |
  | A summary beside each such row, of up to 64 rows. It is used only if all their times follow the cutoff. | 450,000 entries take under 40 rows. By calculation, a hot position's day takes about 300, and its week 1,100. |
  | The import halves a batch that exceeds the limit. | The positions no longer share the 4,096 rows. |
  | If one position still exceeds it, the import merges that position's pages of 0.4, up to 512 in an update, and repeats the load. | A row then has about 5,000 entries, so by calculation the limit is about 20M milliseconds with an execution. |

- **Rejected:** `forEachRow` is exempt from the limit, but visits the partition's whole log. A migration at the join cannot list replicas-only rows, and would merge pages that no import reads.
- **A trap:** A fill's own merge took any earlier page with packed entries, so a merged page of 15 KB would have overflowed its row and rejected the fill. A merged page keeps its own entries of 0.4, which exclude it.
- **On real processes:** Three members of 0.4 booked 100,000 fills of one position, and were upgraded. `import --overwrite --as-of` failed before. It now takes 4.5 s, and the quantity is right.
- **Tests:** `CutoffAndStatementTest.loadsBatchWhoseLogsExceedTheRowsOfOneUpdate`, and in `ExecutionLogTest` `sumsManyExecutionsFromFewRows` `skipsMergedRowsByTheirSummaries` and `sumsManyExecutionsOfRelease4FromFewRows`, which now compacts first; `CutoffAndStatementTest.loadsPositionsWhoseLogsOfRelease4ExceedTheRowsOfOneUpdate`.
