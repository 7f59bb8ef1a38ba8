# A reset was missed if the new numbers had passed the old ones

**Found by** independent model-run testing of the clients.

**How it showed.** The first 12 of 20 queued fills were never booked.

**Cause.** A reset was recognized only by a low number.

**Fix.** A request to resend number 1, in a sequence that had been under way, halts all books. A venue that resets only its own
numbers, or a sequence of at most 4 messages, gives no such sign. So after each Logon that claims to continue, `SequenceProbe` requests
the last processed message again, and halts all books if the venue resends another. A venue that has passed the old numbers while
disconnected has filled them with reports, which it resends. Comparing `OrigSendingTime` was rejected: a report queued during the
outage is recent with or without a reset.

The first logon after an upgrade takes that message from QuickFIX/J's message log.

**Still open** if the venue answers that request with a gap fill or not at all, as does one that has not reset and keeps no delivered
messages. The two histories give the gateway the same messages if the lost reports are on orders that it never saw, so no fix exists for
those. A lost fill of an open order shows in the status that each logon requests. Checking the closed orders too was rejected: the last
message is usually a heartbeat or a Logout, which every venue gap-fills, so each logon would wait for
[that check](bug-146-report-discarded-in-reset.md). An upgrade without the message log has no message to compare.

**Cost.** One round trip before the first order after a logon. One unsynced write of 12 bytes for each message, to a further file in
the store.

**Test.** `GatewayResetTest.haltsAfterResetWhoseNumbersHavePassedOldOnes`, `haltsAfterVenueResetsOnlyItsOwnNumbers`;
`GatewayUpgradeTest.haltsAfterOneSidedResetDuringUpgrade`; `GatewayRandomTest.bookEqualsVenueOrRefusesOrdersAfterOutages`; `GatewayResetTest.haltsAfterOneSidedResetWhoseMessagesAreGapFilled`
(expected to fail).
