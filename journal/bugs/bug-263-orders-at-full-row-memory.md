# At a full row memory, fills were rejected, releases repeated without end, and allowances kept accepting

**Found by** an independent, model-run design review of release 0.4, and then reproduced on real processes.

**Symptom.** On three members with `max_row_memory=2MiB`, after 2,510 orders: 51 fills of accepted orders were rejected, 100 further orders left 975 updates/s running without end,
`tryReserve` accepted 256 orders that were never recorded, and `closeAllowance` threw.

**Cause.** Orders and their fills met the same limit at the same time. Each failed reservation scheduled a release, which inserts rows too, with a retry loop of its own. A rejected report changed nothing at the holder.

**Fix.** From 90% of any owner's limit, processors see `isRowMemoryLow`. Reservations are then refused as `ROW_MEMORY_LOW`, refusals leave no record, and an allowance's reply has no validity.
Releases and allowance reports are bounded by what was accepted, so they ignore the limit. Fills do so [only for granted orders](bug-571-full-memory-rejects-granted-fills.md): those of other systems would take an owner past its memory, and end it.
Only an unknown outcome needs a release. `ReleaseQueue` makes one attempt per partition and 100 ms until one has a result, and a partition with 1,024 waiting releases gets no further order.
A holder accepts nothing between a failed report and the next reply, and logs a rejection.

**Cost.** Orders stop at 90% of the limit, and for 2 s after the memory has recovered.

**Test.** `FullMemoryTest`; `ReleaseQueueTest`.
