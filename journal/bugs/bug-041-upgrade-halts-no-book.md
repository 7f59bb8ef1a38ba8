# Bug 41: after the upgrade, a halt of all books halted none

**Found by** independent model-run testing of the untried leads.

**How it showed.** A `SequenceReset` logged an empty list of books, and the previous day's book granted orders.

**Cause.** f4c13b4 recorded no books for a session.

**Fix.** At its first start on a store, the gateway adds the books of the stored orders. That missed books that were traded only before
the store's last reset, or only through foreign orders. So it also adds each `Account` in QuickFIX/J's message log, which f4c13b4
always wrote and a reset does not clear. This also repairs sessions that 1d28820 or 1aea36e have run.

**Still open** if that log has been deleted or rotated. The only other link is the session's name in a trade's key, which f4c13b4 kept
for 24 hours; after that, the book equals one that another session has traded. Scanning for the younger trades was rejected: a
processor that reads millions of rows blocks its primary. Adding every book of the grid was rejected, because each fault of one session
would halt the whole firm from then on. The book joins at its next order or report.

**Cost.** One read of the whole message store, and of the message log.

**Test.** `GatewayUpgradeTest.haltsBooksOfStoreWithoutSessionRow`, `haltsBookThatOnlyMessageLogLinksToSession`;
`haltsBookOfExpiredTradeWithoutMessageLog` (expected to fail).
