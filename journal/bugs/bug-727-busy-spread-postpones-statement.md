# Bug 727: a busy spread keeps its book unreconciled

**Found by** independent, model-run testing.

**How it shows.** A statement lists a trade's legs without its summary, and the live reports trail it. The summary then awaits legs that are duplicates. The book refused 30 of 30 orders while that spread traded each second, and resumed 6 s after the last trade.

**Cause.** A missing leg requires a statement after 5 s, but each further trade restarts that time.

**A fix that was undone.** The 5 s ran from the first missing leg. The script then passed, with 5 refusals. But the next test found bug 801, a wrong answer without any fault:
a spread traded every 0.4 s, with legs 0.6 s after their summary. Its totals were never complete, so the statement released summaries that were under 0.6 s old, and 190 and 124 orders were granted past the limit.

| Other option | Why not, by reasoning |
| --- | --- |
| Release only the summaries that are over 5 s old | Legs are pooled, so a deficit of one trade gives the same reports as legs that trail by one trade. In the second case, the released summary's legs become a surplus. |
| Count the live duplicate of a listed leg | Exact in the script. With overlapping trades, that leg can belong to a summary that the statement has already released. |

**Bug 804** is of the same kind, and open. A venue reports legs first, and a statement falls between them and their summary. The statement discards them, so the order stays one trade behind: 14 of 21 orders were refused,
and the filled order kept its last trade reserved. Before [the fix of 720](bug-720-surplus-legs-after-leading-summary.md), 7 of 21 were. Keeping those legs is bug 681: a statement may omit summaries, and then they are a surplus.

**Tests.** `SpreadOrderTest.statementFallsBetweenLegsAndTheirSummary` and `furtherTradesDoNotPostponeStatementForMissingLegs` are expected to fail. `overlappingTradesKeepTheirSummariesReserved` guards against 801.
