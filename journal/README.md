# Journal

Each entry records a problem, the options that were tried with their figures, the wrong guesses, and the choice. Entries describe the code of
their time; the [manual](../README.md#manual) describes today's. The [baseline](baseline.md) names the commits against which speed is measured.

## Decisions

| Area | Entries |
| --- | --- |
| Reads and copies | [A longer tick and no forwarders on 60 hosts](decisions/direct-fan-out.md); [What the standby and the overlay cost](decisions/standby-cost.md); [The freshness proof](decisions/freshness-proof.md); [Clock bounds](decisions/clock-bounds.md); [Zero, fixed and adaptive release delay](decisions/release-delay.md); [What the change stream carries](decisions/conflation.md); [Applying updates to copies and backups](decisions/apply-path.md); [Layout of the row store](decisions/store-layout.md); [Record encoding and field access](decisions/record-encoding.md); [Listeners, scans and rolling deploys](decisions/listeners.md); [Reusable objects that are shared or kept](decisions/shared-objects.md); [Back pressure for blocking reads and version waits](decisions/blocking-calls.md); [Costs that grew with the number of tables](decisions/many-tables.md); [Batch reads, row handles, and a read's cost outside the store](decisions/batch-reads.md); [The cost of stale reads and of the idle duty cycle](decisions/stale-reads-and-idle-cost.md); [One copy per host](decisions/host-copy.md); [The layout of a host's shared copy](decisions/host-copy-layout.md); [An overlay of unreleased writes](decisions/overlay.md); [One cache miss for a read](decisions/flat-tables.md); [How a frame encodes its rows](decisions/frame-encoding.md); [A gap waits for reordered frames](decisions/reordered-frames.md); [What a local read costs, and what could be removed](decisions/direct-reads.md); [What a copy spends on an update](decisions/promotion.md); [Copied tables with a retention](decisions/copied-retention.md); [What a read waits for](decisions/cache-miss.md) |
| Updates and ownership | [Ownership: epochs, fences and leases](decisions/ownership-protocol.md); [One backup against either of two](decisions/backup-count.md); [The cost of an update at its caller, primary and backups](decisions/request-path.md); [One mechanism for catching up](decisions/state-transfer.md); [Processor calls that take long, or never return](decisions/long-calls.md); [Elapsed time: retention and the processors' clock](decisions/elapsed-time.md); [Calls and callbacks that do not depend on the agent](decisions/callback-threads.md); [The caller owns its completion](decisions/caller-owned-completion.md); [The owner's side of an update](decisions/owner-cycle.md); [Entries without their zero bytes](decisions/packed-entries.md); [A caller repeats only what is missing](decisions/request-repair.md); [The cost of an update at its caller](decisions/caller-cost.md); [Processor calls that allocate nothing](decisions/reused-handles.md); [Fewer passes over an owner's rows](decisions/owner-row-path.md); [Overload: a short queue at the primary, and no old marks at the caller](decisions/backlog-at-callers.md); [Snapshots at the speed of the link](decisions/snapshot-window.md); [No refusals while an owner has capacity](decisions/refusals-with-capacity.md); [Sustained overload](decisions/sustained-overload.md) |
| Membership and failures | [Consensus for the cluster state](decisions/consensus.md); [Creating a cluster](decisions/cluster-creation.md); [Which cluster the seeds denote](decisions/seed-selection.md); [Restored, copied and moved directories](decisions/directory-identity.md); [The catalog](decisions/catalog.md); [Placement and failover decisions](decisions/placement.md); [Failover under load](decisions/failover-time.md); [False failovers in an overloaded cluster](decisions/false-failover.md); [Relieving a saturated owner](decisions/saturation.md); [One rule for the primaries](decisions/one-placement-rule.md); [Why the guarantees need their assumptions](decisions/guarantee-assumptions.md); [A restored directory is a moved directory](decisions/restored-directories.md); [Keeping the replicas that exist](decisions/keeping-replicas.md); [Handing over roles](decisions/handover.md); [Where a failover's time goes at the full load](decisions/failover-under-load.md); [One rule for slow hosts](decisions/slow-hosts.md); [Starting 240 processes at once on one machine](decisions/simultaneous-start.md); [What recovers first when the owners are saturated](decisions/recovery-order.md); [A shortage of CPU time must not cause more work](decisions/starvation.md) |
| Disk, network and threads | [The disk log](decisions/disk-log.md); [Damaged logs, lost files and full disks](decisions/storage-faults.md); [Bounding an owner's memory](decisions/row-memory.md); [Transport](decisions/transport.md); [Hardening the packet encryption](decisions/encryption.md); [Sleeping against polling](decisions/polling.md); [Timing that does not depend on the joining thread](decisions/thread-scheduling.md); [Log handlers that block or throw](decisions/log-handlers.md); [Assumptions about the platform and the libraries](decisions/assumptions.md); [Sharing a process's memory with the application](decisions/process-memory.md); [Missing and mismatched libraries](decisions/optional-libraries.md); [When the agent runs, and when its messages leave](decisions/event-driven-agent.md); [Spinning by default](decisions/adaptive-spinning.md); [The JIT compiler's load on a cold cluster](decisions/compiler-load.md); [A failover deoptimizes every member](decisions/deoptimization.md); [The wake-ups of an idle cluster](decisions/idle-wake-ups.md); [Online backup, and restore at any size](decisions/online-backup.md); [An owner bypasses its relay](decisions/relay-bypass.md); [A late host harms only itself](decisions/late-forwarders.md) |
| Risk model, gateway and commands | [Rows of the risk model](decisions/risk-rows.md); [A week of execution ids in memory](decisions/execution-ids.md); [Valuing orders, and the age of marks](decisions/order-valuation.md); [The example gateway](decisions/fix-gateway.md); [Reconciling the gateway with its venue](decisions/fix-reconciliation.md); [Importing and exporting positions](decisions/position-files.md); [Operator commands](decisions/operator-commands.md); [Resuming a book only from a statement](decisions/sources-and-statements.md); [One venue contract and one statement in the gateway](decisions/venue-contract.md); [Trades never set marks](decisions/trades-never-set-marks.md); [Cutoffs, control totals and statement files](decisions/import-cutoff.md); [Names, terms and one tick for all books](decisions/names.md); [Real position files](decisions/real-position-files.md); [Gross, desk and firm limits, and halts](decisions/hierarchy-limits.md); [Allowances](decisions/allowances.md); [The order load of the scenario runner](decisions/order-load.md); [The gateway's report pipeline, replacements and allowances](decisions/report-pipeline.md); [Decision records](decisions/decision-records.md); [Reading without Java, and the live page](decisions/http-reads.md); [The time that commands take](decisions/command-times.md); [What an order costs, and why 60,000 a second do not fit beside the main load](decisions/order-cost.md); [The cutoff of a position](decisions/cutoff-of-a-position.md); [The firm's guard, and changes that span partitions](decisions/firm-guard.md); [A book must not depend on the order of arrival](decisions/order-of-arrival.md); [Valuing a silent allowance](decisions/silent-allowances.md); [Noticing a dead source](decisions/source-liveness.md); [Reserving a spread's legs](decisions/spread-legs.md); [Reading FIX 4.4 trade reports](decisions/standard-trade-reports.md); [Terms and totals without defaults](decisions/terms-without-defaults.md); [Upgrading the risk rows at a member's join](decisions/upgrade-at-join.md); [One order rule](decisions/one-order-rule.md) |
| Measurements | [What the fixes of 0.5 cost](decisions/cost-of-0.5.md); [From 3% local reads to 99.8%](decisions/overload.md); [240 processes on 32 cores](decisions/packed-run.md); [Runs on real machines](decisions/real-machines.md); [Comparing with other grids](decisions/peer-comparison.md); [What the safety checks cost](decisions/safety-cost.md); [Tuned figures of earlier releases on one machine](decisions/tuned-figures.md); [Tuned figures of earlier releases on many machines](decisions/tuned-cluster-figures.md); [What the new data path gains at full size, and what limits it](decisions/full-size-profile.md); [Where an update's time goes at full size](decisions/update-stages.md); [Figures of earlier commits](decisions/earlier-figures.md); [Where the time goes at full size](decisions/time-at-full-size.md); [Faults at full size](decisions/faults-at-full-size.md) |
| Tests and build | [The scenario runner](decisions/scenario-runner.md); [The history checker](decisions/checker.md); [Deterministic simulation](decisions/simulation.md); [The independent check](decisions/independent-check.md); [Building for Java 25 with Maven on JDK 17](decisions/build.md); [Modules](decisions/modules.md); [Measuring without tuning](decisions/untuned-runner.md); [The gateway is tested against a venue's own ledger](decisions/ledger-venue.md); [An independent check of reconciliation](decisions/reconciliation-check.md); [An independent check of the new data path](decisions/data-path-check.md); [An independent check of names, limits and imports](decisions/limits-check.md); [The runner's own cost](decisions/generator-cost.md); [The final independent check](decisions/final-independent-check.md); [The check of release 0.4 as a new and as an upgrading user](decisions/release-check.md) |

## Bugs

[The bugs of release 0.4](bugs/bugs-of-0.4.md) have their own index. The [list of earlier bugs](bugs/README.md) has each one's state and test, and links to its cause and fix. See also
[An independent check of the direct read path and windowed snapshots](bugs/read-path-and-transfer-check.md); [An independent review of replacements, allowances, backup and audit](bugs/replacement-and-restore-review.md); [The removed gateway and risk cases, one by one](bugs/second-reading-of-gateway-tests.md); [The scenario runner repeated fills after their execution ids had expired](bugs/bug-runner-expires-fills-of-orders.md); [The scenario runner listed a book in its desk before the book was loaded](bugs/bug-runner-lists-book-during-load.md); [A closing batch replaced the exception of a failed row write](bugs/bug-batch-hides-failed-write.md); [A partition waited for a moved replica that had left](bugs/bug-moved-replica-leaves.md); [Bugs that the simulation found](bugs/simulation-bugs.md); [Leads on storage, copies and reads](bugs/storage-and-read-leads.md).

## Models

A [model of snapshots and replica patches](models/snapshot_model.py), and the [step that lets an outdated voter adopt a proposal](models/voter-model.patch) in the voters' model, and [silent allowances](models/silent-allowances.patch) in the models of orders.

## Rejected designs

Most are from the data path rewrite of commit `87df54d`, which changed everything at once, was measured late, and was never released.

- [The new data path against its targets](rejected/data-path-results.md)
- [Datagram size, repair and congestion](rejected/datagram-size.md)
- [Prefetch instructions through a native function](rejected/native-prefetch.md)
- [The pre-written log and snapshot files](rejected/prewritten-log.md)
- [A window for snapshots (not merged)](rejected/snapshot-window.md)
- [Measuring without tuning](rejected/untuned-baseline.md)
- [The first join and the first burst of a JVM](rejected/warm-up.md)
