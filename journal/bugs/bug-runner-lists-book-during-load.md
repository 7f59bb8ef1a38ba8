# The scenario runner listed a book in its desk before the book was loaded

- **Found by:** One overloaded run of `medium-orders.yaml` with 840 `duplicated` and no `lost`, whose examples were not kept. Of the next runs, all of which printed their examples,
  one had 848 and no `lost`. It had no fault, and kept every execution id. Its virtual CPUs had waited 51 s for the host's.
- **Evidence:** The five examples were all reads of book 1984, such as `counter=2 amount=777 price=10693 ... expected amount=777; the row's price was 10693 after its write at counter 0`.
  The quantities and prices were right, and only the counter differed. A book has 998 positions, and a position whose first event is an update shows no such read.
- **Cause:** Each process created its desks as soon as it had loaded its own books, which are other books than those of its desks. Listing a book advances its counter by 2, and a load stores the book's
  counter in each position. If one loader was late, its last book's positions began at counter 2. The checker expects 0, and calls a write that no update explains `duplicated`.
  The product lost and repeated nothing.
- **Not proven:** That the first run had the same book, because its history is gone. It had the same seed and kind, and a count within 1%.
- **Wrong guess:** [Expired execution ids](bug-runner-expires-fills-of-orders.md). That was a real defect of the runner, and it too can give `duplicated` without `lost`. Both investigations
  of it looked only at the load's phases, because the violation appeared in overloaded runs. But a starved machine also delays a loader.
- **Fix:** A process reads every position of a desk's books before it lists them. A repeated batch then finds its positions, and writes no counter. Tolerating any first counter in the checker was rejected,
  because it would hide an extra write.
- **Test:** `DeskCreationTest`, which fails without the wait.
