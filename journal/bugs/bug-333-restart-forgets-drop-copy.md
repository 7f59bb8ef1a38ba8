# A restart forgot an unmatched drop copy

- **Found by:** independent, model-run testing.
- **Symptom:** A gateway was stopped within 2 s of a copy whose original the other venue had omitted. The fill stayed unbooked, and the book traded.
- **Cause:** The copy waited in the gateway's memory, although its message counted as received.
- **Fix:** The book stores the copy in the update that compares it, and the original's booking deletes it. Any source's renewal suspends all sources for an overdue one, and the update that completes the last statement halts the book. The gateway's `DropCopyChecker` and its second stored sequence number are deleted.
- **Cost:** Two tables, a row for each copy that precedes its original, and one lookup for each booked report. A copy now goes through the pipeline, and no longer waits for a round trip.
- **Test:** `PendingCopiesTest`, `GatewayKillTest.haltsForUnlistedDropCopyThatPrecedesKillAndSequenceReset`, `GatewayDropCopyTest`. On real processes, a kill and a reset had left a position of 0 for 900.

| Option | Result |
| --- | --- |
| Keep the stored sequence number before a pending copy | The first fix. A sequence reset prevents the resend, and a copy that had already suspended the sources lost its halt at any restart. |
| Suspend all sources at each start of a gateway | Books the omitted fill, but costs every other session a statement, and cannot halt for a copy that no statement lists. |
| A file beside the message store | A sync for each copy, and lost if the gateway moves to another host. |
| Store each copy | A program of 0.4 may send one only to ask, and the gateway does that too. So only a numbered copy is stored; 0.4 refused the report after such a one. |

`storesNoSequenceNumberOfUncomparedDropCopy` tested the deleted mechanism. `storesNoSequenceNumberOfUnsavedDropCopy` replaces it, and asserts the exact number.
