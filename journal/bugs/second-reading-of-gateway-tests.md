# The removed gateway and risk cases, one by one

Twelve test classes lost most of their lines after `f50aa4d8`, when statements replaced status requests and trades stopped setting marks. The [first comparison](replaced-tests.md) went mostly by name.
This one read the body of each removed case, and of the tests that claim to replace it. The verdicts are model-labelled.

**One restored case failed.** A spread that reused the ids of an ended one, and that only its legs reported, stayed unreserved while its book granted orders: 60 units in the test. Release 0.3 reserved it.
Such a venue breaks clause 6 of the contract, but a leg with an unknown parent already suspended its source, and this one did not, because the ended order still had a row.
A trade of a leg whose order is closed now suspends it too. An order that awaits a leg is never closed, so a venue within the contract causes no further statement.

One expectation of the reader was wrong: a trade without totals no longer reduces its reservation. It keeps all of it, and suspends the source, which is stricter.

## Restored

| Old case | Now |
| --- | --- |
| `reservesReplacementThatIsReportedAsNewOrder`, `reservesNewOrderWithClientIdOfOneThatIsDoneForDay`, `reservesTwoRenewedOrdersWithOneClientId`, `renewalWithOriginalClientIdAndNewOrderIdKeepsOneOrder`, `booksForeignOrderWithClientIdOfRejectedOneInItsAccount` | The same names in `GatewayIdentityTest` |
| `detectsLostFillOfOpenOrdersWithEqualKeysInTwoBooks`; `firstFillOnLaterDayKeepsLimitPrice` | `booksLostFillOfOpenOrdersWithEqualKeysInTwoBooks`; `reservesPriceOfOrderWhoseFirstFillIsOnLaterDay` |
| `booksCorrectionWithExecIdOfEarlierTrade` | A parameter of `refusesOrdersAfterExecutionThatCannotBeBooked`: it breaks clause 3, so the book refuses |
| `cancellationReleasesLegs`; `legsAfterEndOfTheirSpreadReserveNothing`; `reservesLegsWithIdsOfPreviousDay` | `GatewaySpreadTest.cancellationReleasesSpreadThatOnlyLegFillsReport`; the same name; `reservesSpreadWithIdsOfPreviousDay` |
| `valuesForeignOrderWithoutPriceAtExpiredMark`; `tradeWithoutTotalsReducesReservation` | The same name in `ReportProcessorTest`; `tradeWithoutTotalsIsBookedAndSuspends` |
| `bustAfterTickAtZeroSetsNoValidMark`, `amountCountsExposureOfOrderThatWasNeverOpen` | The same names in `MarkEffectTest` |
| `storedBookKeepsCountingExposureAfterItsTradesExpire`, `amountCountsExposureInStoredBookThatHasTraded`; `tickRevaluesOrderOfVersion1` | The first name in `BookUpgradeTest`; `tickRevaluesOrderOfFirstRelease` |

## Replaced

Where an old case required only a refusal or a halt, its replacement requires the venue's quantities and a book that trades again.

| Old class | Old cases | Replacement |
| --- | --- | --- |
| `GatewayIdentityTest` | `reservesRaisedSellPriceThatEqualsTradePrice` | `reservesPriceThatFillReportsFirst` |
| | `replacedForeignOrderResumesAfterDoneForDay`, `replacedOwnOrderResumesAfterDoneForDay`, `reservesOrderAfterEachRenewal`, `renewalByAcknowledgementWithNewOrderIdKeepsOneOrder` | `replacedOrderResumesAfterDoneForDay`, `renewalsWithNewOrderIdsKeepOneOrder` |
| | `renewalOfRenumberedOrderAfterRestartKeepsOneOrder`, `acknowledgementOfReplacementReleasesOriginal` | `replacedOrderStaysOneOrder` |
| | `haltsBothBooksIfReplacementChangesAccount`, `haltsBookOfOwnOrderThatVenueReportsInOtherAccount`, `bustOfClosedOrderWithOtherAccountGoesToOrdersBook`, `haltsAccountOfTradeThatIsBookedInOtherBook` | `movesOrderWhoseAccountVenueChanges`, `booksReportWithWrongAccountInBookOfStatement` |
| | `priceImprovementInPriceSuspendsNothing`, `fillPricesOfMarketOrderSuspendNothing`, `fillsWithoutNewPriceRequestNoStatus` | `priceImprovementsSuspendNothing` |
| | The four `reservesForeignOrderWith…`, `replacementWithIdsOfClosedOrderChangesOpenOne`, `bustOfEarlierDayKeepsTradeWithItsExecId` | `reservesForeignOrderWithIdsOfEndedOne`, `bustOfEndedOrderLeavesOpenOneWithItsIds`, `ReusedOrderIdTest`; `LedgerFaultTest` reuses every free id |
| | `foreignOrderWithOwnClientIdReleasesNothing`, `replacementOfUnseenOrderWithSameClientIdAndTermsReleasesNothing`, both `haltsForReplacementThatFits…`, `reservesSecondAcknowledgementWithNewOrderId` | `changeOfForeignOrderWithOwnClientIdReleasesNothing`; `SHARED_CLIENT_ID` and `CHANGED_ORDER_ID` in `ContractViolationTest` |
| | `detectsTradeThatRepeatsBustedOne`, `asksForDoubtfulClosedOrderAgainAfterRestart`, `detectsFillWithIdsThatOutliveTheirClosedOrder` | `EXECUTION_ID_OF_BUSTED_TRADE`, `executionIdIsUniqueForOneTradeDate` |
| | `calculatedReportReopensNothing`, `lateReportLeavesCanceledOrderClosed`, `reservesPendingForeignOrder`, `bustBeforeTradeOfForeignOrderLeavesBookReconciled` | `OrderStateMatrixTest`, `duplicateAndLateReportsChangeNothing`, `booksFillThatItsAmendmentOvertakes` |
| | `haltsBookForWorkingOrderWithoutValue`, `haltsBookForWorkingForeignSpreadThatCannotBeReserved`; `haltsBookForDeniedOrderWhoseCopyWasRejected` | `haltsBookForWorkingOrderThatCannotBeReserved`; `rejectionKeepsWorkingOrderReserved` |
| | `coversRestOfForeignSpreadThatOnlyLegFillsReport`, `acknowledgedLegsOfReservedSpreadHaltNothing`, `refusesOrdersWhileLegsThatGapFillReplacedAreMissing`, `booksLegsThatRepeatExecIdButNotTheirCopies` | `GatewaySpreadTest`; a leg that repeats its own `ExecID` on one day breaks clause 3 |
| | Both `…WhoseResultWasLost` | `retriesReportThatGridRefusesOrDoesNotConfirm`, `lateCorrectionDoesNotReplaceNewerOne` |
| | `booksCopyOnSessionOfItsOriginalOnce`, `booksDropCopyOnSecondSessionOnce`, `haltsForSecondDropCopyThatMatchesOneExecution` | `booksOnlyOriginal`, `haltsForCopyThatNoStatementLists` |
| | `detectsFillWithExecIdThatVersionOneStored`, `detectsAmendmentOfTradeThatVersionOneCorrected` | `booksOnlyTradesThatFollowStoredOnes`, `joinsCorrectionThatIsStoredAsBustAndTrade` |
| `GatewayResetTest` | `dailyResetHaltsNothing`, the four `haltsAfter…`, and the `detects…` cases of lost busts, corrections and unknown orders | `booksLostReportsOfOpenClosedAndUnknownOrders`, with seven kinds of loss. Four were expected failures. |
| | `resetHaltsNothingForOrderThatOperatorClosed`, `detectsDiscardedFillOfOrderThatOperatorClosed`, `detectsLostFillOfOrderThatWasClosedWhileGatewayWasStopped`, `remembersOpenOrderAcrossCheckAfterReset` | `booksLostFillOfOrderThatOperatorClosed`; the gateway no longer has to remember an order |
| | Both `statusOfNewerOrderWith…`; `amendmentThatOvertakesFillLeavesBookReconciled`; `unansweredLogonsBeforeResetHaltNothing` | `newerOrderWithSameOrderIdLeavesBookReconciled`; `booksFillThatItsAmendmentOvertakes`; `killDuringUnansweredLogonHaltsNothing` |
| | The three `…WaitsForCheckAfterReset` | `refusesOrderWhileLoggedOut`, `doesNotSendOrderWhoseReservationStatementHasReleased`, `refusesOtherProcessBeforeLogonAndAfterClose` |
| `GatewayGapTest` | `haltsAndBooksLaterFillsAfterWrongBodyLength`, `requestsGarbledReportThatFollowsDisconnection` | `booksFillsAroundWrongBodyLengthOrChecksum`, `booksGarbledReportThatFollowsDisconnection` |
| | `haltsForSequenceResetThatSkipsOneRequestedNumber`, `detectsBustOfClosedOrderThatGapFillReplaces`; `statusRevealsFillAfterGapFillThatCoversReply` | `GatewayResetTest`; `repeatsStatementWhoseReplyIsLost` |
| | `startRepeatsUnavailableRead`; `rejectionAfterRestartKeepsPendingOrderReserved`; `resolvedHaltOfAllBooksHaltsNoFurtherBook` | `startRepeatsFailedUpdate`; `rejectionKeepsWorkingOrderReserved`; `Books` now names the books that a halt reaches |
| `GatewayUpgradeTest` | `continues…`, `haltsAfterOneSidedResetDuringUpgrade`, `tradeAndBustProcessorsRecognizeStoredReport`, `tradeWithoutOrderIdRecognizesStoredReport` | `ReleaseUpgradeTest`, on the files of all three releases. Six old archives were of unreleased commits. |
| | The three `haltsBook…`; `reservesOrderThatWasReplacedWithoutAliasOnce` | `gatewaySuspendsStoredBookWithoutTraceOfItsSession`; `reservesOrderThatIsStoredUnderTwoIdsOnce` |
| `GatewayForeignSpreadTest` | `reservesRestOfEachLegUntilItsLastFill`, `summaryReplacesReservationsOfItsLegs`, `legsWithOtherIdsEndWithTheirSpread`, `summaryStaysReservedUntilItsLegsArrive`, `coversLegsWithClientIdOfOtherOpenOrder` | `booksLegsButNotSummary`, `reservesSpreadThatOnlyLegFillsReport`. The spread is reserved, not each leg. |
| | The five `detectsLost…`, `refusesOrdersWhileLegsOfSummaryAreLost`; the two `…OfOtherSpreadReleasesNoLeg` | `booksLostLegsAfterSurplusLegs`, `booksLostBustOfLegsThatStayClosed`, `overdueLegNeedsStatement`; `fillOfOtherSpreadWithSameClientIdReleasesNothing` |
| `OrderGatewayTest` | `bustRestoresReservation`, `duplicateLateAndPendingReportsChangeNothing`, both `booksFillWith…`, both spreads, `duplicateRejectionKeepsWorkingOrderReserved` | `GatewayReportTest`, `GatewaySpreadTest`, `rejectionKeepsWorkingOrderReserved`. `GatewayBurstTest` has the old timestamps. |
| | `booksFillOfForeignOrderWhoseIdsRestartNextDay`; `asksAgainWhenFillOvertakesStatusReply` | `bustOfEndedOrderLeavesOpenOneWithItsIds`; `liveReportsOutrankReplyThatTheyOvertake` |
| `ReportProcessorTest` | The cases of busts, missing trades, late reports, rejections and stored orders; `reportCreatesNoBook` | The same class, `StatementTest` (`acceptedOrderQuantitySettlesOmittedFill`), `BookUpgradeTest`; `LateLimitTest` |
| `GatewayRandomTest` | Both | `LedgerFaultTest` and `ContractViolationTest`, which do not end at the first refusal. They have 8 seeds, not 18, but each has all ten faults. |
| `GatewayHaltTest` | All ten | `GatewayReportTest`, `STATUS_DENIES_WORKING_ORDER`, `retriesReportThatGridRefusesOrDoesNotConfirm` |
| `GatewayDropCopyTest` | `copiesOnTwoFurtherSessionsHaltNothing`; `tradeProcessorBooksOtherFillThanOriginal` | `booksOnlyOriginal`, since a copy stores nothing; `equalTradeAtOtherVenueHaltsNothing` |
| `OrderMigrationTest` | `migrates…`, `checksLimitOfLargeBookBeforeItIsMigrated`; `storedCounterBesideFillsIgnoresExposure`, `…WhoseOnlyOrderWasCanceled` | `rebuildsTotalsFromOrdersThatChangedSinceUpgrade`, `rebuildsLargeBookInUpdatesOfLegalLength`; `refusesOnlyAmountThatDependsOnUntraceableOrder`, `counterOfLastReleaseNeedsNoOperator` |

## Obsolete

Each change has a row in the changelog of 0.4.

| Change | Old cases |
| --- | --- |
| A statement replaces the status request for each order. `GatewayStatementTest` has its lost, rejected and overtaken replies. | Both `statusOfReplacedClientId…`, `asksOnceForOrderThatVenueHasForgotten`, `statusOfOtherBook…`, `resentStatusReply…`, `checksEachOfTwoClosedOrdersWithEqualId`, `checkOfClosedOrdersContinuesAfterEachLogon`, `asksAgainForClosedOrder…`, `statusOfReplacedOrder…`, `gapFillOfArrivedMessages…`, the three about a lost heartbeat, `lastingRejectEndsCheck…`, `statusOfNewerSpreadReopensNoLeg`, the four `reset…` of `GatewayUpgradeTest` |
| Orders are neither stored nor resent. | `sendsOrderThatWasStoredDuringLogon`, `sendsStoredOrder…`, `resendsUndeliveredOrder…`, `releasesStoredSellWithoutValidMark`, `resendsOnlyNewestOrderWithClientId` |
| The trade and bust processors reject a gateway's ids, and a drop copy is not booked. | The other twelve of `GatewayDropCopyTest`, `recognizesExecutionThatTradeProcessorBooked`, `booksExecutionOnceThroughAnyProcessors`, `countsTradeThatWasBookedWithoutItsOrder`, both `laggingReports…` |
| An `ExecID` is unique for its date, and an amendment has its trade's date. | `booksExecIdThatVenueUsesAgain`, `booksReusedIdWithHigherTotalOrLaterDay`, `copyWithLaterDayIsDuplicateForReservedOrder`. **A venue that relied on these is now suspended.** |
| Trades set no mark, so an order has no effect on it. `LimitPropertyTest` lost its exemptions. | The other 18 of `MarkEffectTest`, the five about corrections and marks, `averagePriceOfOvertakenFill…`, `orderOfVersion1HasItsOwnPrice`, `orderOfVersion2MayHaveAnyPrice…` |
| A leg is no order, and an upgraded book is not examined for trades. | `cancellationWithoutFillsReleasesBustedLegs`, `storedBookDoesNotListItsTrades` |
