# A full row memory rejected the fills of granted orders

- **State:** Fixed.
- **Found by:** a model-run check of [bug 263's fix](bug-263-orders-at-full-row-memory.md) on real processes.
- **How it showed:** Orders stopped at 90% of the limit, but an application's table filled the rest. Partial fills, last fills, busts and reported fills of granted orders were then `REJECTED`, and so was `SET_SUSPENDED` for a new source. The reservations stayed.
- **Cause:** The last 10% are kept only from orders. Other tables and other systems' trades can take them.
- **Fix:** `ProcessorContext.ignoreMemoryLimit` exempts one call. Trades, busts and reports invoke it if the book has reserved their order. `SET_SUSPENDED` ignores the limit, as halts do.
- **Rejected:** Exempting all trades: those of other systems have no bound, and would end an owner.
- **What remains:** A source's reports apply in order, so one of a granted order waits behind a rejected one of another trader. A fill of an allowance's order is exempt only once that order is recorded.
- **Cost:** An owner exceeds its limit by the executions of the orders that were open.
- **Test:** `FullMemoryTest.booksTradesOfGrantedOrdersOnlyAndSuspendsBookAtLimit`.

Three owners and two clients, as separate processes:

| While full | Row memory | Shared memory |
| --- | --- | --- |
| A new order | `ROW_MEMORY_LOW` | Granted |
| Fills, busts, reports and the close of granted orders; closing an allowance | Applied | Applied |
| A trade without an order | `REJECTED` | Applied |
| Halts of a book, a desk and the firm; the command `halt`; a suspension | Applied | Applied |
| After it was freed, without a restart | The first order is granted | The same, and the host has a writer and a standby again |
