# Tests that release 0.4 replaced

A test was replaced only where it required behavior that was removed. The old names are those of `f50aa4d8`. A second reader compared each group;
see the checks of [the core](../decisions/independent-check.md), of [reconciliation](../decisions/reconciliation-check.md), of [the gateway cases](second-reading-of-gateway-tests.md) and of [the release](../decisions/release-check.md).

| Old | New | Reason |
| --- | --- | --- |
| `GatewayRandomTest` | `LedgerFaultTest`, `ContractViolationTest` | It had one book and one price, and ended at the first refusal. The new ones require the ledger's values and a resumed book. |
| `GatewayUpgradeTest`, `WorkingOrderMigrationTest` | `ReleaseUpgradeTest` | They used archives of unreleased commits, and the migrations from the message log. |
| `GatewayResetTest`, `GatewaySessionTest`, `GatewayGapTest`, `GatewaySuspensionTest` | The same or `GatewayStatementTest` | A statement replaces status requests and halts, and orders are never resent. |
| `GatewayHaltTest`, `GatewayIdentityTest`, the reports of `OrderGatewayTest` | `GatewayReportTest`, `GatewayIdentityTest`, `OrderStateMatrixTest`, `OrdinaryTrafficTest` | Identity is a key lookup. |
| `GatewayForeignSpreadTest`, `GatewayDropCopyTest` | `GatewaySpreadTest`, `GatewayDropCopyTest` | A leg is no order, and a copy is only compared. |
| `MixedProcessorsTest` | `ReportProcessorTest.tradeAndBustProcessorsRefuseGatewayIds` | An execution has one writer. |
| `OrderMigrationTest`, `UnreservedOrderTest` | `BookUpgradeTest`, `LateLimitTest` | Totals are rebuilt while the book refuses, and earlier orders are reserved instead of halting it. |
| Most of `MarkEffectTest`, six cases of `ValuationTest` | The same classes, and `LimitPropertyTest` without exemptions | A fill has no effect on the mark. |
| `SharedObjectTest.keptCompletionThrows*` | `CompletionTest` | A retained completion is valid. |
| `SimulatedListenerTest.refusesWaitsBeyondTheLimit*` | `queuesWaitsBeyondTheLimit*` | It required the exception that was the fault. |
| The expected failures of 14, 75 to 77, 82 and N80, and of a scale that a file does not state | Tests of the stated behavior and of the guards; none for the scale | **These require less.** No system can know the answer, or the effect is harmless. |
| The expected failures of 74, K12 and N136 | The same cases with file copies | **These require less:** a volume snapshot stays undetected. |
| `ClosedOrderLogTest`, `SequenceGuardTest`, `ThreadPlacerTest`, `CoreAssignmentTest` | None | Their classes are deleted. |
