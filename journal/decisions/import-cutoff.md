# Cutoffs, control totals and statement files

**Problem.** `import --overwrite` did not know which executions its file included. A fill in the file that the venue resent counted twice (100 for 500, on three member
processes), and a fill after the file was undone. A truncated export and a file titled `CHF 1'000` loaded. An omitted book kept yesterday's positions, with exit code 0.

**Rule.** A position is the last file plus each execution from that file's cutoff on.

## Executions that are already booked

Ignoring a late execution takes one comparison. Adding the booked ones back needs a record. Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Refuse a book that has traded since the cutoff | Cheapest, but a book that trades overnight could never be imported. |
| Scan the execution ids | A scan visits the whole partition for each book, and `FILL` stores no quantity. |
| Read a log in the command, then compare and set | Fails while the position keeps trading. |
| A log for each position, summed by the load | Atomic and idempotent. Chosen. |

The log has pages of four entries, because each execution replicates the newest page. A page stores the latest time of all earlier pages, so the sum stops early even
if reports arrived out of order. Ignored executions are logged too, so a mistyped cutoff can be moved back. **The extra row write for each fill was not measured.** Nor was
the load of a position with very many executions since its cutoff, which one update sums.

The cutoff is set before the final comparison. Otherwise a late execution could create a position that neither the file nor the scan has. A half-replaced book has a
wrong net exposure, so it is suspended until the last batch, also after a crash.

A plain import gives a new book its own start as the cutoff. Without any, the first statement would add the venue's whole history to the file. The cost: an execution
between the file's production and that start is ignored unless `--as-of` says otherwise.

A time without a zone is refused, because hosts run in UTC and back offices do not.

## Totals

A trailer disappears with the truncation that it should reveal, and files without one must still load. A line above the header breaks other CSV readers. So an export
repeats its totals in the last two columns; a test refuses every prefix of one. One rule for powers of 1,000 replaces the pattern that guessed from adjacent words, and
refuses 11 harmless titles of the tests. The check of a last row's format stays, for files without totals.

An export once turned invalid marks into valid ones. Writing 0 instead would lose their exposure in a new cluster, so a column flags them. An expired mark is still renewed.

## Statements

Execution ids are unique for each source, so a misspelt `--source` would book everything twice. The command therefore accepts only a registered source. An application's
orders belong to no source, so no statement closes them; `--close-orders` does. The listing first probed books with `CHECK_ORDER`, which checks nothing for an unknown
order. An expired lease writes no row, so it needed its own processor, `CHECK_BOOK`.

## Measurements

Three member processes and the command on three cores of a shared machine, with `fsync` and no secret; one run each, including the JVM's start.

| Command | Time |
| --- | --- |
| Import of 2M positions in 2,000 books | 17.7 s |
| Overwrite of all their quantities | 17.1 s |
| Their export | 7.2 s |
| Listing of 2,001 books | 6.3 s |
| Statement of 4 rows | 1.8 s |
| Statement of 10,000 orders and 90,000 trades in 100 books | 8.8 s |
