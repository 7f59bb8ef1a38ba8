# Bug 592: a blocking order check forwarded one read after another, without a deadline

**Found by** an independent, model-run design review of release 0.4.

**How it showed.** A firm had 2,000 books on three members, over loopback. A process without a fresh copy took 0.8 to 1.6 s for each `reserveOrder`. By calculation, 5 ms for each read make 10 s, for every waiting order.

**Cause.** The sum read each book with a blocking call, under the monitor that orders share.

**Fix.** After a stale read, the sum reads a batch at once. The first batch has one book, so a briefly stale copy forwards no more than before. Each further one doubles, up to 128, until a local read succeeds.
No batch starts after `update_timeout`. Forwarding all stale books at once was rejected, because it loads the primaries just when their frames are late.

| `reserveOrder`, 2 alternating runs of 5 orders | Before | After |
| --- | --- | --- |
| `copied_tables` empty | 824 to 1,620 ms | 42 to 180 ms |
| Fresh copy, after the first order | 16 to 22 ms | 12 to 21 ms, and once 61 |

**Tests.** `SharedSumTest`. The sum now calls `tryRead`, so the interceptors of `OrderCheckerTest` and `FirmSimulationTest` treat its reads as they did `read`.
