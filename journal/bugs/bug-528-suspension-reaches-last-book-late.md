# Bug 528: a disconnection reached the last of many books seconds late

**Found by** independent, model-run testing.

**How it showed.** A gateway had 5,000 books, with `release_delay=100ms`. The last book granted orders past its limit for 1.8 to 2.1 s after the session's disconnection.

**Cause.** A step for many books was sent in windows of 256, and each awaited its slowest answer. By reading, an unavailable partition delayed each window by `update_timeout`, also the renewals of other books' leases.

**Fix.** Suspensions are all submitted at once, within the grid's own back pressure. Other steps keep 256 in flight, and any answer admits the next. A burst of all renewals would delay the gateway's fills, so it was not tried.
That left 256 or more unavailable books holding the whole window, so a step now leaves it after 250 ms without an answer too. A window for each partition was not built: with 1,024 partitions it is the burst again.

**Cost.** None was measured. Each step schedules one timer, and a grid that answers nothing gets 1,000 steps a second instead of 26.

**On real processes.** In two runs, only the order that was sent at the disconnection was granted, as with 10 books; [O25](bug-o25-orders-beside-dead-gateway.md) covers it.
With 1,000 of a gateway's 3,000 books unavailable, all others had lost their leases within 50 s. With the timeout, none had. By calculation, about 10,000 unavailable books still make one round outlast a lease.

**Test.** `ManyBooksTest`.
