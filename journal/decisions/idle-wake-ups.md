# The wake-ups of an idle cluster

## Problem

At a tick of 4.8 ms, an idle owner took 10% of a core. Half of that is in the kernel, and no method of the product exceeds 2%. Counting the duty cycles showed the cause: an owner ran 4 for each tick, and a relay 4 with 3 hosts and 8.5 with 17.
Each frame, lease renewal, acknowledgement and report of a frame's age woke an agent, for 60 to 90 us. The budget for events allows a fifth of a core, and heartbeats alone spent much of it. The reports grow with the square of the hosts.

## Options

| Option | Result |
| --- | --- |
| A second socket for heartbeats, on which no agent waits | Not built. It needs another port, or `SO_REUSEPORT`, which would let two members bind one. |
| Charge a wake-up that finds no update more | Not built. Heartbeats would empty the budget, so every sporadic update would wait. |
| Broadcast each host's frame ages in one message | Not built. All 240 processes would read it, where a routed report passes four. |
| A longer tick while idle | Not built. Leases, link timeouts and the release delay all depend on the tick. |
| **After a second without an update, a transfer or a cluster state, wake only for the ticks** | Built, for ticks above 2 ms and a release delay above the tick. The relay also receives once between two ticks, for its clock bounds. |

The price is that the first update after such a second waits for the ticks on its path, as every update does under load. Small clusters are unchanged.

The first version saved only a fifth: the membership's heartbeats and the reports are routed messages too, and counted as activity. They now count neither as that nor against the budget.
After that, the wake-up test with 20 processes, which had been expected to fail, passed.

Two smaller changes are included in the figures. A process asks the kernel only whether the sibling that it would elect has ended; asking for each better one took 2 to 4% of an idle agent. The frame age monitor scans its windows instead of sorting them, which took 1% of a writer.

## Result

Seventeen hosts of three members in one JVM on 4 cores, without standbys. Percent of a core for each agent, in two windows of 3 s of one run each; the runs did not alternate.

| | Owner | Writer and relay | No role | Wake-ups of siblings/s | Packets/s |
| --- | --- | --- | --- | --- | --- |
| Before | 4.4, 5.2 | 12.2, 12.2 | 1.4, 1.2 | 5,800 | 62,000 |
| After | 2.5, 3.1 | 5.2, 6.2 | 0.5, 0.5 | 40 | 40,000 |

The log's threads and the watchdog add 1.8% for each host. By calculation, 60 idle hosts still need about 7 cores, of which the relays' packets and frames are more than half.
