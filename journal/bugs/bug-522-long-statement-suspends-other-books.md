# Bugs 522 and 523: a long statement suspended the session's other books

**Found by.** Independent, model-run testing.

Live reports wait while the gateway applies a statement to its books. The gateway then tells each book that it lags. Two checks ignored that notice, and asked for another statement.

| Bug | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 522 | With 3,000 books, 20 fills/s and `release_delay=50ms`, no book had resumed after 120 s. | A gateway that is behind renews no lease. The statement took over 20 s, so the first books' leases had expired at its end. | The gateway repeats its notice every 5 s, and a repetition extends the lease. |
| 523 | With two books and a drop copy session, both stayed suspended for as long as fills continued. | One book's statement delayed the other's originals by over 2 s, so their copies were overdue. It is the rest of [472](bug-472-drop-copies-starve-statement.md). | No renewal finds a copy overdue while a source of the book lags. |

Neither change lets a book grant more: it refuses every order while the notice stands.

| Option | Result |
| --- | --- |
| Renew the leases regardless of unsaved reports | A renewal also judges drop copies and the timeout of a spread's legs, whose reports may be in the backlog. Not built. |
| Let any notice extend the lease | The first notice after a pause would end the refusal that the member's failure causes. Not built. |
| Let live reports pass between batches of books | Each batch would start and end a lag of every book, and the checks across books would need one reading of the entries. Not built. |
| Apply 128 books at a time instead of 16 | The 3,000 books resume after 10 s instead of 40 s. But a longer statement still outlasts the lease, and 32,768 updates could be in flight. Not kept. |
| Apply up to 256 books at a time, weighted by their rows, with the former bound of 4,096 updates in flight | Kept beside the fixes. The 3,000 books resume after 7 s instead of 40 s, and 10,000 with the default delay after 10 s (one run each). |

**Cost.** One update for each lagging book every 5 s. The session's books still refuse orders until the whole statement is applied, if a report arrives meanwhile.

**Test.** `StatementTest.repeatedNoticeOfLagExtendsLease`, `noOtherNoticeExtendsLease`, `LagMonitorTest.repeatsNoticeWellWithinLease`, `PendingCopiesTest.copyDuringLagOfOtherSourceIsOverdueOnlyAfterIt`.
On real processes on four shared cores, with the two fixes alone, all 3,000 books resume after 40 s, and the two books after about 15 s, each with one statement (one run each).
