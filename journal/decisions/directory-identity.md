# Restored, copied and moved directories

## Problem

Random kills broke nothing at `f4c13b4`, but four ordinary mistakes did. Each started from an acknowledged reservation.

| Mistake | Result | Cause |
| --- | --- | --- |
| One directory restored from a clean stop | The reservation was lost | Two clean-stop markers counted as a trusted quorum, and a backup copies the marker |
| A directory restored from when it was the only voter | Two histories | A sole voter resumed after asking the seeds |
| A test cluster started on copies | It evicted the live members, and wrote to production | A node id replaced its owner from any address, and a start contacted every address in its saved state |
| Three hosts closed one by one, one disk erased | Unrecoverable | Each leave shrank the voters, down to one |

The simulator had passed 100,000 seeds, because it copied only running disks and never changed an address.

## Where the address is recorded

The design names the directory id, the member id and the address in every voter list and replica set.

| Option | Cost |
| --- | --- |
| The address in each voter and replica | About 7 bytes or a DNS name for each of 3 replicas of each partition, in every failover broadcast. Every comparison of ids needs a second condition. |
| A node id derived from the directory and the address | No state, but all clones of one directory can answer for each other for ever, and each is then an old disk |
| **The directory binds its node id to one address, and draws a new id elsewhere** | One record in the node file. A reply under a node id is from the recorded address by construction. |

With the third, voter lists, replica sets and the planners are unchanged. A moved directory carries one more number, its former id, which
only `QuorumTracker`, `FenceTally` and `ClusterState.findHolder` read.

Details that came from thinking through further mistakes:

- The binding is saved before the new id is used. Saving it at admission would be lazy, and a crash in between would turn a named
  replica into a lost one.
- Saving at the start means that a wrong port in a shared configuration moves every directory. So the former binding is kept, and a
  start there takes the former id again.
- A copy that is configured with the original's advertised address, but bound elsewhere, could replace the original with one
  heartbeat. Admission now needs a process that has received an answer at its address.
- "Contacts only its seeds" is not enough. A moved voter that holds the newest state must campaign, and so must reach the other voters.
  It may, once a seed that has not moved has answered. The first version let any member with the cluster id end that isolation; an empty
  member of the test environment would then have done so. Only a member that has a state counts.
- Voters under DNS names need no lookup of recorded names. The seeds tell them where they last heard the others, which also finds a moved voter.

## The size of the voter group

3 voters with one dead cannot survive a restart of another: a restart needs all 3. So they become 2, after the same 600 ms that replace a
voter. Waiting for the 5 s expiry was the alternative. It helps if the silent voter returns while another is lost for good, and hurts if
the silent one is dead and another restarts. A process that is silent for 600 ms is more often dead than paused.

The design says that 5 become 4, never fewer. A cluster that is reduced from 5 hosts to 3 would then keep an absent voter for ever, and
tolerate no failure. Here 4 stay while the absent voter is still a member, and shrink after it has left or expired. The model of
the voters was changed to allow any size from 2, and found no fork:

| Voters | Bounds | States |
| --- | --- | --- |
| 4 | 1 restore, 4 proposals, 1 election | 3,276,763 |
| 4, one dead | 2 restarts, 1 restore, 5 proposals, 1 election | 4,476,098 |
| 5 | 1 restore, 4 proposals | 773,832 |
| 5, two dead | 1 restore, 6 proposals, 1 election | 563,244 |

Voters no longer share a host to fill a group of 3. A host restored from a snapshot would be two old disks, which are a majority. The price
is paid by clusters of two hosts, where failover needs both voters.

`f4c13b4` left a single voter after members closed one by one. Under the new rule such directories would need an operator on the morning
of the upgrade. The migration adds the holders of the replicas as voters. A restart needs them anyway, and they refuse their vote if they
know a later state.

## Accepting a loss

Before, the request was a flag that each voter obeyed for 3 s, by trusting restarted voters and ignoring those whose address had a new
directory. Extending that to "no voter survives" would let several members found a cluster each, from one command.

Now the command decides. It collects every running member's state, shows them, and sends one order that names those processes. The order is
a committed proposal with new voters, so consensus has no special mode left. Equal reports give an equal order, including the new id.

The design keeps the cluster id when a majority of the voters runs. That was built first, and is unsafe in one sequence: recover from h0 and h1,
restore h0 from before, recover from h0 and h2, start h1. Both recoveries skip the same range of versions and epochs, so h1's state can win,
and two different entries get one epoch and index. A wall-clock gap would not fit the 32-bit epochs. So every recovery draws a new id, and with
a majority it lists the former ids whose directories may join. Versions under one id then have no gap, and the successor's are always higher.

Without a majority, the order drops all members that are not running. Otherwise a confirmed copy would send its fences, with epochs
above all others, to the member ids and addresses of the original.

An accepted loss used to take the best log of the recorded sets after 500 ms. It now asks every running member, and waits for all.

## Results

The simulator copies disks at clean stops and during the creation, moves one or all directories, and starts copies. Where one host at most
has lost data, an operator's recovery must now keep every acknowledged update; before, the checks ended there.

Two of the first 6,000 restart seeds failed, both through the harness. It copied the disk of a stopped process that had just been erased or
moved, and later restored that as a merely old disk. Stopped disks are now copied at the moment of a clean stop.

Later seeds found three defects in the product, none of which gave a wrong answer:

| Defect | Fix |
| --- | --- |
| Every holder of a log had restarted as a non-owner, so no primary was proposed and no loss could be accepted | A primary from outside the sets adopts the log |
| A directory that was copied before its first save had its original's id, and was never admitted | Until that save, the id is derived from the address |
| A moved member dropped its former id at once, since nothing named it. 10 ms later its dead predecessor, still counted as up, got a vote. | The former id stays until the predecessor is down |

Each rule was removed in turn, for 2,000 seeds with `--faults RESTARTS` (the isolation: with all faults). Without a change, none of these seeds fails.

| Mutation | Failed seeds | First symptom |
| --- | --- | --- |
| A moved directory keeps its node id | 488 | No coordinator, or no admission |
| A moved member uses its saved addresses | 232 | A copy contacts the original |
| A moved replica does not fence | 92 | A partition needs an operator |
| A moved voter does not count | 62 | No coordinator |
| The voters shrink to one | 20 | A cluster of several hosts becomes a development cluster |
| An accepted loss keeps the new primary's own log | 6 | An acknowledged update is lost |
| Restarted voters are trusted | 2 | A partition never opens |
| A moved voter counts as being at its address | 1 | No admission; possibly the second defect above. `QuorumTrackerTest` covers this rule. |

A review by reading found four more sequences that 30,000 seeds had not, because the simulated operator acts only after all faults have ended.
Each now has a test in `DirectoryCasesTest` that failed first.

| Sequence | Fix |
| --- | --- |
| The last replica crashes within 500 ms after the confirmation. The request was still active, so the partition opened empty. | The request is suspended, and the new primary waits, while a directory that ran during it is down |
| A listed member restarts between its report and the order, and could never take the new id | The record lists the node ids that may follow |
| A start deleted a log that no epoch names, although the named replicas were lost | Nothing is discarded until the member has seen every partition served |
| A heartbeat from the original ended the isolation of a copy at one of its obsolete seed addresses | Only a seed's answer ends it. A sole seed that moves now needs another seed. |

One sequence has no fix. With a restored voter, a "majority" can be one of an outdated voter list, and the absent members can then be a quorum of
the real one. No count of replies excludes that, so the command says to start them one at a time.
