# Reusable objects that are shared or kept

## Problem

Rows, values, sessions and completions are reused so that the hot paths allocate nothing, and nothing checked how. With one
thread submitting to a session and another polling it, 97,771 increments of 1 summed to 2,047,321,826. After a `readAsync` had
timed out, its late answer overwrote the reused row in 171 of 1,000 reads. The store copies into a row without bounds checks, so a
shared row could also corrupt the heap. Handing an object to another thread was allowed, and has to stay so.

## Rows and values

| Option | Result |
| --- | --- |
| Confine an object to one thread | Detects everything, but breaks every handover, such as a row that is set up in a constructor. Not built. |
| An atomic flag in every call | Two atomic operations for each read. This is the path of a row that has been handed over: 87 to 90 ns against 65. |
| **The first writer uses plain stores; the flag starts with the second** | 70 to 71 ns against 64 to 66. |

The owner's store of its sequence can still be in its store buffer when another thread takes over. No fence is needed: that store
precedes the owner's other stores, so whoever sees one of those also sees a sequence that differs from the recorded one.

Overlap is not enough. If A sets a key, B sets another and A reads, no calls overlap. The guard therefore also refuses a thread whose
write was overwritten before anyone used it, which a correct handover has no reason to do. Wrong rows in 20,000 races of two threads,
each on a new row:

| Check | `setKey`, `tryRead`, `get` | The same with two `getLong` |
| --- | --- | --- |
| None | 18,620 | 19,918 |
| Overlap breaks the row | 9 | 21 |
| **And a lost write does** | 0 | 7 |

In the remaining 7, B's whole read fell between A's two getters. A correct handover makes exactly the same calls, so only confinement
could refuse it. Such a program fails within a few more calls, and keeps failing.

## Forwarded reads

The agent now fills private rows. A blocking read copies them back on its own thread. For a future, a callback thread does, under a
lock that every way of completing the future takes first.

That misses `future.get(timeout)` and a timeout on a dependent stage, after which the future is still incomplete. The copy therefore
also requires that the row is unchanged. The first version treated that copy as any other write, so a reuse at the same instant
broke the row. It is now a compare-and-set on the expected sequence, and the application's call waits for it.

## Sessions

A session works from any thread. One atomic flag admits a thread; the others get back pressure, which callers handle anyway. Separate
flags for submitting and polling would need a queue of free updates in place of the stack that keeps a light load in the cache.

## Objects that a callback borrows

A flag for "inside the call" fails for the commonest mistake: a row that was kept from the last call is the same object as this call's.
A scan allocates a handle for each row. The other paths must not allocate, and take turns through a ring of 31 handles, or 1,021 for a
listener. A handle that is used late is never lent again. A misuse passes only if the handle's first late use falls on its own turn.
That happened ([bug 15](../bugs/bug-015-retained-row.md)), so the rings are gone; see [the caller owns its completion](caller-owned-completion.md).

| A processor with 3 rows and 18 accesses, without the store | ns for each call |
| --- | --- |
| No checks | 100 to 108 |
| The guard of ordinary rows | 155 to 166 |
| Subclasses for borrowed objects, without fences or a sequence | 133 to 142 |
| **And no guard for the context's own `setKey`** | 122 to 125 |

All times are minima of alternating runs on a loaded 32-core AMD EPYC virtual machine. A submission with two setters, and the poll of its
completion, each cost about 10 ns more.
