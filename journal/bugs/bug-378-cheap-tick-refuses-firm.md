# Bug 378: a large rise of a cheap instrument makes the firm refuse orders

**Found by** independent, model-run testing of the fix of bug 207.

**How it showed.** An option that no book held ticked from 0.01 to 2. An idle allowance of 200,000 then counted 200 times, and other books of the empty firm got `LIMIT_EXCEEDED`: until the holder's next reports, or after its crash until the release.

**Cause.** That is the true worst case. The holder may have accepted 20 million of the option at 0.01, and at the tick nobody else knows that it has not.

**Fix.** None. Each way to count less gives up the promise or the fast path:

| Option | Result |
| --- | --- |
| Cap the rise, or ignore a holder that has reported recently | [Bug 207](bug-207-tick-misses-unrecorded-orders.md) again, for the largest moves. |
| Count only instruments that the book holds | The unrecorded order can be the first in its instrument. |
| An allowance covers only instruments that its holder has announced | Exact, but each first order in an instrument would need a round trip. Not built. |
| The current mark instead of the highest | A dead holder's would recover with the price, but a fall would have to find the largest rise among all other instruments. Not built. |

**Cost.** A live holder sees the lost headroom at its next read, within 100 ms, and returns its allowance. A book with such instruments can limit the effect by a smaller `maxAmount`.

**Test.** `KnownOrderIssuesTest.riseOfUntradedInstrumentRefusesNoOrder`, expected to fail.
