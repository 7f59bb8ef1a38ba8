# A gap fill discarded a report that had arrived

**Found by** independent model-run testing of the clients.

**How it showed.** A bust in the gateway's log was never booked.

**Cause.** QuickFIX/J drops its queued messages below `NewSeqNo`.

**Fix.** The gateway keeps the unprocessed application messages, and books those that a `SequenceReset` covers.

**Cost.** A second reference to each queued message.

**Test.** `GatewayGapTest.booksReceivedReportThatGapFillCovers`.
