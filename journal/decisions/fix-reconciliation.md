# Reconciling the gateway with its venue

**Problem.** The gateway had one rule for each kind of report, and everything else was lost silently. Of a burst of 20,000 fills it
booked 9,751, because QuickFIX/J rejects a message that has queued for 120 s and consumes its sequence number. An unknown tag, a reused
`ExecID` and a sequence reset each lost a fill, and the book traded on.

Two invariants replace the rules. An order's booked quantity equals the venue's `CumQty`, or its book refuses orders. Each sequence
number is processed, or books halt before the number is stored.

## Where the totals live

| Option | Result |
| --- | --- |
| In the gateway's memory or files | Lost with the host, and other gateways of the book do not see a difference. |
| Separate updates for the trade, the totals and the release | Three round trips for each fill, and headroom between them. |
| **One processor for a whole report** | One round trip. A correction is atomic too, which it was not as a bust and a trade. |

A difference refuses orders but does not set the halt flag, so that it ends by itself when the missing report arrives.

"Newest" cannot mean "last received": acknowledgements and pending reports are overtaken by fills, and resends are old. Only a bust, a
correction or a current status may lower the total or reopen an order.

## Execution ids

| Key | Fails when |
| --- | --- |
| Session, `TradeDate`, `ExecID` | `TradeDate` is absent, or a bust carries its own date. |
| With the date of `TransactTime` or of the clock | A bust or a resend comes on a later day. |
| With `CumQty` | A bust does not know the trade's `CumQty`. |
| **Session, order, instrument, `ExecID`** | The order's id restarts too. The row keeps the day and the `CumQty`, and a later one marks a new trade. |

The order is named by `ClOrdID`, or else `OrderID`, from the report alone. A map from one to the other would be empty after a restart,
and the resent fill would get another key. The first version booked yesterday's resend again after today's reuse, because its `CumQty`
was higher; the day now decides first. It is ignored for reserved orders, whose ids cannot restart, so that a copy with a new
timestamp stays a duplicate.

## Lost messages

- Halting in the callback for an outgoing `Reject` is too late: QuickFIX/J has stored the next sequence number by then, and a kill
  loses the halt. `SequenceGuard` wraps the message store and halts before any unprocessed number is counted.
- With validation off, QuickFIX/J still stops parsing at the second entry of an unknown group. `FixFields` reads the raw text.
- When the venue's numbers fall, the gateway continues from the number that it received. Requesting everything from 1 could replay
  trades that are past the retention.
- A new sequence is recognized by the store's creation time. "The expected number is 1" also holds after a kill during the first logon.

| A reset of the sequence numbers | Result |
| --- | --- |
| Always halts every book | Catches a bust that is queued after the logout. But a venue with a daily reset halts the firm each morning, and operators script the resume. |
| Only asks for the open orders' status | A venue that has reset may no longer know them. |
| **Halts all books without a logout, and those with open orders after one** | The queued bust is left to the morning's position file. |

A gap fill cannot halt: every reconnection has one, for the Logon. The status of the open orders reveals a skipped fill, and their
reservations cover it until then.

## Spreads

A summary first released its quantity at once. Its legs were then neither reserved nor booked, and never if the venue sent none.
Treating that as unreconciled would refuse orders in ordinary traffic. The quantity stays reserved instead, until enough legs have arrived.
Legs are counted, because their ratios are unknown.

## Rejections

A resent order can be refused with any reason while the first copy works. So no rejection releases an order that the venue has
accepted; the status reply does. An order that is released and then acknowledged is reserved again.
