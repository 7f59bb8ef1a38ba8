# Ownership: epochs, fences and leases

## Problem

A partition must change its primary within 100 ms of a failure, lose no acknowledged update, and
never have two primaries that both commit or both vouch for freshness. Failure detection is wrong
routinely: a 300 ms pause counts as a death.

## Options

These were compared by reasoning, before any code existed. Figures for the chosen design are in
`failover-time.md`.

| Option | Why not, or why |
| --- | --- |
| A Raft group per partition | 128 elections after a host crash, each with an fsync. Three hosts are needed to commit at all. Leader placement fights the rebalancer. |
| Primary and one backup, membership by gossip (Hazelcast) | A slow backup stalls every update, and nothing orders two views of the membership. |
| **Primary and two backups, either one suffices; the partition table in one consensus group** | Consensus is off the data path and decides all partitions in one round. A dead backup stalls nothing. Failover moves no data. |

## Decisions inside that design

**One procedure for every change.** Promotion, handoff and a change of backups are all "propose an
epoch; its primary fences the older sets, adopts the best log and commits a no-op". The cost is that
replacing a backup pauses writes for one release delay plus one round trip. A special path for it
would have been a second protocol to get right.

**The primary serves before its epoch is recorded as active.** A later primary fences every set since
the last active one, so "active" only shortens that list and allows old replicas to be discarded.
This takes one consensus round, with its fsync, out of every outage.

**A fence is not written to disk.** A replica set names member ids, and each start of a process has a
new one. A restarted replica therefore cannot receive an append of an old epoch: the restart is the
fence. Syncing 21 to 42 fences would have been on the failover path.

**Leases are per partition and ride on the appends.** A lease per pair of members needs fewer bytes,
but then a fence of one partition must revoke part of a shared lease. Empty appends for 128
partitions every 5 ms are about 50,000 small messages a second in the whole cluster, and they share
packets with other traffic.

**All replicas apply entries at once; there is no undo log.** Only a deposed primary, or a backup
that was ahead of the adopted log, can diverge. It loads a snapshot of that one partition (about 1 MB
at 2M keys) beside its old state. Application threads read a separate copy that holds only committed
entries, so they never see the difference.

**A seal entry instead of a stop id.** A clean stop appends a last entry to each log. Its epoch can
have no later entry anywhere, so one log that ends in the seal is proven complete, even if it comes
from an old disk. A stop id would need two directories and a durable erase at each start.

**The lease adapts.** A fixed 40 ms lease gives the fastest failover, but six JVMs on two cores stall
for longer than that. The lease is 2.5 times the longest recent gap between renewals, from 40 to
200 ms. Gaps above 200 ms are real failures and are ignored, so one pause does not slow the next
failover. Suspicion timers run on a clock that stops while the process is paused.

## Mistakes caught while writing it

- A fence reply first reported the end of *all* leases that the backup had granted. If the first
  reply is lost, the repeated one includes the new primary's own lease, and it waits for itself. The
  reply now has the grants as of the promise.
- A new primary can know an older cluster state than its predecessor did. It would then see
  completion records of a caller that "does not exist", free them, and later run that caller's
  retries again. It now expires only caller ids below its state's `nextCallerId`.
