# Consensus for the cluster state

## Problem

The member list and the partition table need one agreed order of versions. Leader failover must take
well under 100 ms, because it adds to a key's outage when the coordinator's host dies. The code must
run in a deterministic simulation, replace voters without an operator, and stay safe when a voter
restarts from an old copy of its directory.

## Options

| option | verdict |
| --- | --- |
| Ratis, JRaft, jgroups-raft | Own threads, clock and randomness: cannot be simulated. |
| MicroRaft 0.9 | Can be simulated, but an earlier simulation found three defects (below), and it trusts a restarted disk. |
| Raft with a log and snapshots | The state is small (under 55 KB at 1,000 members), so a log, its matching and its compaction buy nothing. Not built. |
| **A register: each proposal is the whole state and its voters** | Chosen. A proposal stands for a Raft log that ends at its (term, version), so Raft's argument carries over. |

## Decisions

- **Joint consensus, not one voter at a time.** With single changes, {X, Y} can grow to {X, Y, Z}
  without Y's knowledge. X, restored from an old copy, and Y would then elect a leader in {X, Y}.
  With joint consensus, a majority of a configuration always knows that it was left. It also swaps
  any number of voters in two commits and never passes through an even size.
- **A configuration names member ids.** A restarted process is a new member, so it has no ordinary
  vote until a joint change adds it. No recovery protocol is needed.
- **One quorum rule for elections and commits** (`QuorumTracker`). Replies from restarted processes
  count, less one. That gives the cold start (3 of 3, 4 of 5) with no separate mode. Exceptions: all
  voters have replied; two repliers directly follow a clean stop; an operator accepts a loss.
- **The clean stop marker is the stopped member's id.** It stops counting by itself once the
  configuration names the successor. A shared random stop id would need a rule for when to forget it.
- **A sole voter asks the seeds before it resumes.** The founder's first saved state has one voter.
  Restored from that copy, it would lead a second cluster.
- **Term, vote and proposal are one saved value**, so a vote costs one sync. A candidate sends its
  requests while its own sync runs. Heartbeat replies never wait for the disk.
- **Timeouts.** Heartbeat 10 ms, timeout 50 ms, a third of that between ranks. The timeout grows by
  half with each election and to twice any heartbeat gap, and decays with a time constant of 4 s.
  Timers run on time that advances at most 12 ms per duty cycle: a paused process suspects nobody.
- **Dissemination.** One broadcast omits the prefix shared with the previous value, which is the whole
  member list when only the table changes. Affected members also get it directly, since the failure
  may have taken a relay with it. Notices follow, and a member that lacks the version asks for it.

## Results (simulated time)

- Leader crash to the next commit, 3 and 5 voters, 0.2 ms one way, syncs of 0.3 to 2 ms, 3,000 seeds:
  p50 57 ms, maximum 65 ms, never a second election.
- Random crashes, pauses, splits, old disks, loss, duplication and reordering, with a quarter of the
  proposals changing the voters: 3,000 seeds, 901,059 commits, 79,148 terms with a leader, 34,585 starts
  from an old disk. No violation, and a commit after every run's faults ended.

Each mechanism was removed in turn, and the default 200 seeds were run:

| removed | scripted test fails | first failing seed |
| --- | --- | --- |
| Own vote counts only as a voter (MicroRaft defect 1) | yes | 34: a commit is lost |
| Full majority in an even group (defect 2) | yes | 9: a commit is lost |
| A rejected pre-vote raises the term (defect 3) | yes | 23: no leader |
| Distrust of restarted voters | yes | 17: two leaders in a term |
| Majority of the previous voters | no | 83: a commit is lost |
| Sync before the acknowledgement | yes | 2: a commit is lost |
| A removed voter campaigns until its removal commits | no | 106: no leader |

## Bugs that tests found

- With `createCluster` on every member, a creator that was not a seed got its grants and founded the
  cluster, but nobody contacted it again. A member now also contacts whomever it gave its grant.
- Reading that code showed a second one: creators that are not seeds never hear each other, and could
  split the seeds' grants forever. A reply now names the grantee, and higher member ids withdraw.

## Limits

- In the whole-system simulation, 35 of 1,200 seeds exceeded the fault model and stayed unavailable.
  Accepting the loss restored 33. The other two had lost two of three voters, with nothing running at
  one or both of their addresses. Silent voters are deliberately never ignored: they look the same as
  the far side of a network partition, where that would create a second coordinator.
- Two directories with the marker of one clean stop are trusted. If one was restored from a copy taken
  during that stop, and the other has not run since, later commits are lost.
