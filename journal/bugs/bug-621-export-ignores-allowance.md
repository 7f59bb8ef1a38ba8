# An export ignored the orders that an allowance covers

**Found by** independent, model-run testing, as a lead; then reproduced on real processes.

**Symptom.** A holder was killed, and its book was exported with `has_open_orders=0`. Another cluster imported it with nothing reserved for the holder's unrecorded orders.

**Cause.** The export read the open orders, and no allowance.

**Fix.** The allowances are part of `orders_checksum`, so another cluster needs `--drop-orders-and-executions`, and halts the book. The checksum without them is also accepted, as 0.4 exported that.

**Cost.** A live holder's allowance counts too, because a row does not show whether its holder is alive.

**Test.** `ExportStateTest.allowanceCountsAsOpenOrders`.
