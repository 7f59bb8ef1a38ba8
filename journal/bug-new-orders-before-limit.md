# A book that got its limit late ignored its earlier orders

- **Found by:** independent model-run testing of the operator's commands.
- **Symptom:** A book without a limit booked a trade of an order, and an import then added a limit of 1,000. At an exposure of 900, `RESERVE 900`
  was granted. An order that the report processor had received as working did not count either.
- **Cause:** `hasOrders` and the open amounts are in the limit row, which an order must not create.
- **Fix:** Such an order sets `BookValuation.outdated`. A new limit row takes `hasOrders` from that flag, or from the order states that an
  earlier release has stored. The book starts halted if one of those orders is working or unreconciled.
- **Rejected:** Reserving those orders with the limit, because any number of them would have to fit one update. Counting the exposure after any fill,
  which stops books that use the limit as a plain counter.
- **Failed attempt:** Using the existence of that row, which also counted a book without orders whose limit was deleted and created again.
- **Cost:** Creating the limit of a book that has already traded visits the closed orders of its partition once.
- **What remains:** Order states expire after 7 days. So a working order without a report in that time is missed until its next one, and so is
  an older trade that an earlier release booked.
- **Test:** `UnreservedOrderTest`.
