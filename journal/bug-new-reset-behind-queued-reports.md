# A reset was missed if the new numbers had passed the old ones

**Found by** independent model-run testing of the clients.

**How it showed.** The first 12 of 20 queued fills were never booked.

**Cause.** A reset was recognized only by a low number.

**Fix.** A request to resend number 1, in a sequence that had been under way, halts all books. A venue that resets only its own
numbers, or a sequence of at most 4 messages, gives no such sign. So after each Logon that claims to continue, `SequenceProbe` requests
the last processed message again, and halts all books if the venue resends another. A venue that has passed the old numbers while
disconnected has filled them with reports, which it resends. Comparing `OrigSendingTime` was rejected: a report queued during the
outage is recent with or without a reset.

**Still open** if the venue answers that request with a gap fill or not at all, as does one that has not reset and keeps no delivered
messages. The first logon after the upgrade has no stored message to compare.

**Cost.** One round trip before the first order after a logon. One unsynced write of 12 bytes for each message, to a further file in
the store.

**Test.** `GatewayResetTest.haltsAfterResetWhoseNumbersHavePassedOldOnes`, `haltsAfterVenueResetsOnlyItsOwnNumbers`;
`GatewayRandomTest.bookEqualsVenueOrRefusesOrdersAfterOutages`; `GatewayResetTest.haltsAfterOneSidedResetWhoseMessagesAreGapFilled`
(expected to fail).
