# An early acknowledgement ended the statement

- **Found by:** independent, model-run testing.
- **Symptom:** The venue acknowledged with `TradeRequestStatus=0` and a count of 0, and sent a trade 0.5 s later. The book resumed without it. A completed acknowledgement without a count never ended a reply.
- **Cause:** Any count of 0 was the end, and each message of an ended request was discarded.
- **Fix:** Only a completed acknowledgement with a count of 0 ends a reply at once. With one of the two, the reply is empty after 1 s without an entry, and does not advance the cursor. An entry of a completed reply suspends the session, and the next statement starts at its time. See [the decision](../decisions/standard-trade-reports.md).
- **Cost:** 1 s for each empty statement of a venue that only accepts the request.
- **Test:** `GatewayTradeCaptureTest.booksEntriesThatFollowAcknowledgementWithoutEntries`, `repeatsStatementWhoseEntryFollowsItsEnd`.

## A first entry that is later than 1 s

The book granted orders until it arrived, once for each gateway process. Each request now starts no later than the session's newest booked trade, whose time the source stores. Its reply therefore has an entry,
which ends it without any delay, and an acknowledgement alone is known to be incomplete. The variable delay is deleted.

| Option | Result |
| --- | --- |
| Always wait `StatementTimeout` | Each statement of a quiet session takes 10 s at a venue that the contract of 0.4 allowed. Its orders are refused after 5 s. |
| Widen the request only after such an acknowledgement | The first reply's entries still arrive, count as late, and suspend the session at each attempt. |
| Never resume without the known trade | A venue that keeps fewer days than the retention would need an operator. So the reply counts as empty after `StatementTimeout`, which must exceed the venue's delay anyway. |

**Still open:** a session without a trade within the retention. The messages of a venue without trades and of one whose first entry is late are equal until that entry, so any rule either resumes both or neither.
`grantsNothingBeforeLateFirstEntryOfSessionThatHasNotTraded` is expected to fail.

**Cost.** A statement lists the trades of at most one further second, and the source's row has 8 more bytes.

**Test.** `restartedGatewayAwaitsLateFirstEntryIfItsSessionHasTraded`, `replyWithoutNewTradeEndsByItsEntryIfSessionHasTraded`, `resumesAfterTimeoutIfVenueHasDiscardedItsEarlierTrades`.
On real processes, a restarted gateway got its entries 4 s after the acknowledgement. The book had resumed with 10 of 910, and now resumes with 910.
