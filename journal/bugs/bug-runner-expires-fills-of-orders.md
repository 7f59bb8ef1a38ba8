# The scenario runner repeated fills after their execution ids had expired

- **Found by:** One overloaded run of `medium-orders.yaml`, which reported 840 `duplicated`. Its examples were not kept, and a second run had none.
- **Cause:** The runner kept execution ids for 60 s, plus `update_timeout` and the longest fault: 73 s here, against the product's default of 7 days. That bounds a duplicate of the
  update load. An order's fill, however, is repeated until it has a result, and that of a dead gateway as late as the final pass. Once its id had expired, it was booked
  again. The checker was right, and the product kept its contract.
- **Evidence:** In the clean second run, 2,300 repeated fills were answered as duplicates, up to 51.5 s after the first attempt. With a gateway killed at 5 s of 96 s and no overload,
  697 fills were repeated after about 93 s, none was answered as a duplicate, and the checker reported 56 `duplicated` and 56 `lost`. Three small overloaded runs had
  no violation; with a retention of 4 s, they had 229, 135 and 61 `duplicated`, and 24, 20 and 9 `lost`.
- **Why no `lost`:** The checker does not know which update is extra. It calls an unexplained change of a position `duplicated` if a read shows it, or if a refused update of that position has the same
  quantity or price, and otherwise `lost`. An unexplained exposure is `lost`, but only in a book without an unknown update, and a killed caller's stay unknown to the end.
  So the more updates are refused or in flight at the kill, the fewer `lost` remain. The three small runs had too few of either.
- **The signature, reproduced:** Four hosts on four cores, 100 positions in 20 books, 400,000 updates/s offered and nine tenths refused, 6,000 orders/s, and a host killed for good at 9 s of 14.
  With a retention of 4 s, three runs had 15, 6 and 8 `duplicated`, and no `lost`. With the default retention, three runs had no violation, among 16,954 unknown and 13.8M refused updates.
  Simulated in the second full-size run's history, the expiry of the 100 oldest repeated fills gives 47 `duplicated` and no `lost`; that of the 1,000 oldest gives 611 and 91.
- **It was not the cause of that run.** The 840 came back as 848, with every id kept: [the runner had listed a book during its load](bug-runner-lists-book-during-load.md).
  Matching the counts of two kinds was weak evidence, and one example of the violations settled it.
- **Wrong guesses:** An update refused as `NOT_APPLIED` after it was sent; colliding execution ids after a restart; allowances that rewrite positions. Reading the code supported none.
- **Fix:** A run with orders uses the default retention, at the cost of memory for all its fills. A deadline for repeats was rejected: it would leave fills unbooked.
  The update load had the same fault: a duplicate waited for the next fill, even across a long phase without any. It is now omitted after 30 s.
- **After the fix:** The same 96 s scenario has no violation, and 151 fills that were repeated after more than 80 s were answered as duplicates.
- **Second fault:** With the drain and reconciliation timeouts shortened, three overloaded runs had no `duplicated`, but 136 to 200 `capacity_leaked`. The final pass skipped its own
  process's gateway, even if that had not closed. Now it does not, and the three runs have no violation. `OrderLoadTest` covers it.
- **Test:** `ExecutionRetentionTest`, `GeneratorTest.sendsNoDuplicateFillAfterLongPhaseWithoutFills`.
