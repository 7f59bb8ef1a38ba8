# An early acknowledgement ended the statement

- **Found by:** independent, model-run testing.
- **Symptom:** The venue acknowledged with `TradeRequestStatus=0` and a count of 0, and sent a trade 0.5 s later. The book resumed without it. A completed acknowledgement without a count never ended a reply.
- **Cause:** Any count of 0 was the end, and each message of an ended request was discarded.
- **Fix:** Only a completed acknowledgement with a count of 0 ends a reply at once. With one of the two, the reply is empty after 1 s without an entry, and does not advance the cursor. An entry of a completed reply suspends the session, and the next statement starts at its time. See [the decision](../decisions/standard-trade-reports.md).
- **Cost:** 1 s for each empty statement of a venue that only accepts the request. If such a venue sends its first entry later than that, the book grants orders until it arrives, once for each gateway process.
- **Test:** `GatewayTradeCaptureTest.booksEntriesThatFollowAcknowledgementWithoutEntries`, `repeatsStatementWhoseEntryFollowsItsEnd`.
