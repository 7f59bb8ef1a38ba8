# An independent review of replacements, allowances, backup and audit

The method was to read the new code for a way to break a sentence of the manual, and then to try it. Reading found seven wrong answers. Faults on real processes found none.

## Found and fixed

The manual says that a replaced order holds the larger quantity at the larger price until the venue answers. Six paths ended the hold earlier. Each test is in `GatewayReplacementTest`,
with an order of 400 and a limit of 1,000, and failed before the fix.

| Path | Before | Test |
| --- | --- | --- |
| The last fill crosses a replacement to 900. FIX lets the venue still confirm it. | An order of 600 was accepted, so 1,500 could be filled. | `holdsReplacementOfFilledOrderUntilConfirmation` |
| A statement lists the order as pending cancellation, which in FIX hides a pending replacement. | 400 held, of 900 | `holdsReplacementThroughStatementWithPendingCancellation` |
| A statement lists the pending `ClOrdID`, and a fill under the old terms then counts as the confirmation. | 370 held, of 870 | `holdsReplacementThroughFillThatHasItsPendingId` |
| The confirmation has no price. The gateway's venue contract forbids that, but `OrderReport` allows it. | 400 held, of 800 | `holdsNewPriceAfterConfirmationWithoutPrice` |
| A statement lists a filled order as pending replacement. Only entries with a `LeavesQty` counted. | 0 held, of 500 | `holdsReplacementOfFilledOrderThatStatementListsAsPending` |
| A caller reuses the id of a failed attempt, whose background release then arrives. The id was the release's token; now each call has its own. | 400 held, of 900 | `releaseOfFailedAttemptKeepsLaterReplacementWithSameId` |

The cause of the first: `saveState` took a `leavesQuantity` of 0 for the order's end. The checked model holds a replacement until its answer or a close, but its venue never confirms
one for a filled order. Now only a `STATUS` report, a rejection, a close or a statement ends the hold.

The gateway removes a filled order from its index when it submits the fill, and restores it if the grid leaves it open. The answer can arrive between the two. Options:

- Mark each replaced order, and wait for its last fill. Not built: that costs a round trip for every filled order that was ever replaced, or needs a second record of what is pending.
- Wait for the pipeline only when a message's `OrigClOrdID` matches no order. Chosen. Alone, it left a stale entry after a cancellation without `OrigClOrdID`
  (`releasesReplacementOfFilledOrder` failed), so a saved close now also removes a restored entry.

The seventh: `import` applied a `FILE.limits.json` of an earlier export, and resumed books that had been halted since (`ControlCommandsTest.limitsFileOfAnotherExportResumesNoBook`).
The first fix kept the halts that the position file shows. It missed a desk's halt and a lowered limit, so it was removed. The limits file now has its position file's checksum,
and after a mismatch the books stay halted. Two exports with identical position files cannot be told apart, but then the pair equals the earlier export.

## Tried without a finding

| What | Result |
| --- | --- |
| Three variants of `small-orders.yaml`, seeds 71 to 73, with 19 halts that each began during a pause, a kill or a one-way isolation, and one restart with an empty disk | No violation in 22,204 accepted orders. Only 13% to 25% of orders were local. |
| A backup of 322,696 rows in 12 partitions, under fills in 40 books, with a member killed after its first file | It completed, with every fill that was acknowledged before it. |
| Its restore into 5 partitions, killed 1.5 s after the cluster's creation and repeated; then all 22,880 fills again | Exactly the saved fills were duplicates. The 300,000 named positions were equal, and a reservation was refused as `UNRECONCILED`. |
| A backup of that cluster after `--confirm-loss`, restored into 16 partitions | Unreconciled again. The guess that both restores share a loss epoch was wrong: it is random. |
| A killed backup | `--verify` refuses it. |
| HTTP with a foreign `Host`, a POST, an unknown book, and two of three members killed | Each is refused, the last with 503 and no rows. |

Only read: the archive's checkpoint and cursors, the HTTP token, the page's escaping, the stack of changed allowances, the expired FX rate, and the refusal of orders that depend on unrecorded quantities.

## The relaxed test

`retriesReportThatGridRefusesOrDoesNotConfirm` had changed from exactly 9 attempts to at least 9. It now sends three reports one at a time and requires exactly 9, and then two together.
