# Leads from testing the core

Independent, model-run testing of `4dfca5bf` found no loss and no wrong answer in the core, in 9 million records. It saw these without isolating them.

| Observation | Effect |
| --- | --- |
| A relay's socket loses 60 to 80% of its outbound packets. It stays the relay, because any acknowledgement counts as a connection. | Its sibling's updates stalled for 1.5 to 4.6 s, and once for 11 s. |
| One of three hosts loses 6% of its packets. Release 0.4 does the same. | About 300 epochs change each second. |
| Processor calls take 120 to 300 ms each, without pause. | Repeated failovers and `UNKNOWN` outcomes; another caller waited for up to 14 s. |
| Two callers flood a primary with long entries. | A third had no result for 8 s, possibly behind its own backlog. |
| A host's writer and relay pause for 150 of every 300 ms. | A sibling had 55% local reads, once. |

Not tried: O159, O166, O172, O173, O175 to O177, O179 and O181, and switches between the wide and the two-hop routes. O170 and O171 did not reproduce.

A later test of the fixes of leaving and stopping, at `49c072b6`, lost nothing in about 100 episodes. It saw these:

| Observation | Effect |
| --- | --- |
| One of four hosts crashes while all close in turn, probably during a change to two voters. Seen once. | No coordinator; every member waited for `leave_timeout`. The restart was complete. |
| Several closes of all members took 2.1 to 2.5 s or 7.1 to 8.1 s, which fits the seal's timeout. | Their logs may be unsealed. No start without one host followed. |
| Two hosts and a spare that loads at 20 MB/s. Seen once. | 8 of 12 partitions had proposed sets without the only loaded replica. `stop` and the restart lost nothing. |

By reading only: since the fix of [611](bug-611-joiner-lowers-owner-limit.md), several owners in one cgroup may exceed its limit when their heaps grow.
