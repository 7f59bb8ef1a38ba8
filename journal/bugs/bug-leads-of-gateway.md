# Leads in the gateway and the risk model that changed nothing

They come from independent model-run testing. Those that name no test were judged from the code.

| Lead | Result |
| --- | --- |
| A second acknowledgement has a new `OrderID`. | It is reserved as a second order, and each fill is booked once. If the venue has only renumbered the order, the first reservation stays until `CLOSE_ORDER`, and halts its book at a reset. A second order with that `ClOrdID` gives the same message, so releasing it could pass the limit. See `GatewayIdentityTest.reservesSecondAcknowledgementWithNewOrderId`. |
| `CHECK_ORDER` counts later stored orders. | They are open orders under the limit rule. If they no longer fit together, the oldest are released until the rest does. No limit is passed. |
| `isEndReported` is not stored. | It only excuses a denial. A restart between a doubtful report and the reply can therefore halt a book that is correct, and cannot resume a wrong one. |
| Older positions have `fillChecksum` 0. | Every later fill makes it odd, so a correction detects each fill since its own read. An export's checksum covers only the quantities of such positions. |
| A foreign order's late acknowledgement has a later day than its fill. | It counts as a new order, and is reserved again. No position changes, and a further fill leaves the book unreconciled. |
| A status reply is a rejection without `OrdStatusReqID` or `OrdRejReason=5`. | It equals the rejection of an order, and ends no required request, so orders stay refused. Such a venue needs a change of `VenueReport.isStatusReply`. |
| A deferred order waits for its book's status. | Later orders of every book wait behind it, and are refused after 5 s. None is sent unchecked. |
| Only the drop copy session receives a bust. | The position is right, and the order's own session finds it unreconciled at its next check. `ACCEPT_ORDER_QUANTITY` ends that. |
| Two sessions receive drop copies of one order. | Nothing halts, whichever session is first: `GatewayDropCopyTest.copiesOnTwoFurtherSessionsHaltNothing`. Copies without `CopyMsgIndicator` halt the book, since they equal two venues' trades. So does a session that denies a working order whose copy it sent, since that equals the loss of its last reports. |
| The sync of the `.closed` file has no test. | It was synced. `ClosedOrderLogTest` reads the descriptor's flags during an append and a replacement. The sync of its directory has no test. |
| A gap fill replaces the bust or correction of a known spread's leg. | If the spread's `CumQty` changes too, the book is unreconciled. An amendment of one leg alone is not detected, because leg statuses are compared only for spreads without a summary. See `GatewayForeignSpreadTest.detectsLostBustOfOneLeg`. |
| A restart adopts stored orders as sent. | The message store does not show whether an order was transmitted, so a reset then halts its book. No limit is passed. |
| A venue keeps rejecting the required status request of an open order. | Its book stays suspended, since a report may be missing. `CLOSE_ORDER` ends that. |
| A killed gateway's reservation commits after its successor's scan. | Not reproduced. It would stay reserved until the next start or `CLOSE_ORDER`, and passes no limit. |
| A Pending Replace with a higher `Price` is rejected. | Untried. That price stays the order's limit price until its next status, so a sell's effect on an unticked mark may be reserved too low. |
| The alias row of an open order with a new `OrderID` expires after 7 days. | Untried. After a restart, its next report may start a second order. |
| A `BusinessMessageReject` answers the status request for an order that was accepted and then rejected. | Untried. It stays reserved until `CLOSE_ORDER`, and passes no limit. |
