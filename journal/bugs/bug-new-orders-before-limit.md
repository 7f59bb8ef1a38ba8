# A book that got its limit late ignored its earlier orders

- **Found by:** independent model-run testing of the operator's commands.
- **Symptom:** A book without a limit booked a trade of an order, and an import then added a limit of 1,000. At an exposure of 900, `RESERVE 900`
  was granted. An order that the report processor had received as working did not count either.
- **Cause:** `hasOrders` and the open amounts are in the limit row, which an order must not create.
- **Fix:** Such an order sets `BookValuation.outdated`, and has an empty row in that table until it ends. A new limit row takes `hasOrders` from
  the flag, or from any order state that an earlier release has stored in a traded book. It starts halted if such an empty row exists.
- **Rejected:** Reserving those orders with the limit, because any number of them would have to fit one update. Counting the exposure after any fill,
  which stops books that use the limit as a plain counter.
- **Failed attempts:** Using the existence of the valuation row also counted a book without orders whose limit was deleted and created again.
  Reading every order state blocked the primary for over 500 ms in a retest with 1,000,000 orders, so the limit was rejected.
- **Cost:** Creating the limit of a book that has traded without orders visits the keys of its partition's closed orders once.
- **What remains:** If an earlier release received the order, it halts nothing, and counts as an order only for 7 days.
  `CLOSE_ORDER` and `ACCEPT_ORDER_QUANTITY` do not know an order without a reservation, so its book still starts halted.
  `import` does not name such a book, and its repetition fails if the file says that the book is not halted.
- **Test:** `UnreservedOrderTest`; `haltsNewBookWithWorkingOrderThatEarlierReleaseStored` and `haltsNoNewBookWhoseOrderWasClosed` are expected to fail.
