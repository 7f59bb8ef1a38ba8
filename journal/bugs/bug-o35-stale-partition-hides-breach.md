# Bug O35: an allowance continues after a breach in another book

**Found by** the manual, and a model-run review of the design.

**How it showed.** Prices took a desk past its limit through one book, and an allowance of another book kept accepting orders until its process's next sum, 100 ms later.
If a third book's partition was stale, that lasted 2 s.

**Cause.** A sum that lacks one book publishes nothing, and the last one stayed valid for 2 s. It lived that long because each renewal of it took the monitor of every allowance.

**Fix.** A check reads the headroom and the expiry of its parents' sums directly, and a sum expires 250 ms after its start.

The 100 ms remain. Without them, each order would read every book of its parents, 2,000 for the firm, which is `reserveOrder` without an allowance.
Those reads alone, in one batch and with warm caches, took a median of 3.9 us for 20 books and 510 us for 2,000; the whole check takes 1.7 us. A tick cannot stop the holders either: it runs in one book,
whose owner knows no other book's amount, and any message to them would take time too. What is accepted meanwhile is within an allowance that the sum had counted before the tick, so the result is that of the same orders just before it.
A lifetime of 100 ms would need sums every 40 ms or so, and any stall of the thread for 60 ms would send all orders to the owners. Not built.

**Cost.** When a partition of a limited parent is stale for over 150 ms, orders go to their owner and wait for it. They used to continue for 2 s.

**Test.** `AllowanceCheckTest.staleBookEndsSumAfterItsLifetime`. On seven real members, the last order was accepted 0.15 s after the kill of another book's replicas, and 1.92 s in release 0.4.
