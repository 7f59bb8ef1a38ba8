# A late host harms only itself

## Problem

On 60 VMs, no healthy host exceeded 93.4% local reads while ten were starved. That run had 1,948 relay takeovers, 185,000 copy repairs and 2.6M repeated requests.
[Bug 249](../bugs/bug-249-unfit-forwarders.md) showed one cause. A link's timeout grew with each pause, and a host declared itself slow from a meter that counted 20 ms of a pause.
A frame that waited in a late forwarder or relay was then overtaken on the new route, and each copy asked for a repair.

## Decision

**One measurement.** Each head acknowledges the newest packet that its source has received and forwarded. A neighbour is *late* while its acknowledgement is behind
the median neighbour's by 3 ticks and 4 ms, or 12 ms if that is more. Pauses, starvation, distance and cuts of either direction all show there. The local host's own stalls do not, and no clock bounds are needed.

| Rule | Reason |
| --- | --- |
| A late forwarder is avoided at once, and gets nothing to forward. | The detour arrives within the release delay. |
| One that was late for 2% of about 2 s, and three times the median, is avoided until that has halved. | Later stalls then cost nothing. If all hosts are starved, only the outliers are avoided. |
| The detour is the other common neighbour, then the direct link, then any host. | The first needs no further packet. |
| A new route starts with what the old one has not acknowledged. | Its target sees no gap. The same holds for a new relay, on both sides. |
| A target that over two thirds of the punctual observers miss gets no detour until the probes have timed out. | It has stalled, and copies would fill its socket. |
| A command has a column but no row. | It forwards nothing, and moves no other host. |
| A relay's silence counts only while its sibling runs. Its timeouts are at least 2 or 3 rounds. The acting relay wins ties. | A takeover on a host that stalls as a whole gains nothing. |

## Options

| Option | Result |
| --- | --- |
| Always send over both forwarders | Not built. It needs no detection, but doubles 18 MB/s for each host. |
| A substitute forwarder in the same column | Not built. It saves the copies for each target, but adds two packets a tick for each source. |
| Leave all hosts without replicas out of the layout | Not built. A cluster of mostly such hosts would lose its forwarders. |
| A timeout of 2.5 ticks | Failed: 324 route changes in 2 s without any fault, on 60 simulated hosts. An acknowledgement can wait for three ticks. The final timeout had none, on 36 hosts. |
| Resend at every change of a relay | Failed on the VMs: 1.0M resent messages and 361,000 duplicate requests in 30 s, and more bytes for the starved hosts. Now only two changes resend, until 3 s pass without any. A host's own frames are always resent. |
| Ties between substitutes go to the lowest id | An idle process then takes the role back whenever it wakes. On the VMs, one such process of a starved host counted 45 to 77 takeovers in a run. That may also have been one for each stall of the writer: the gain of the new rule alone was not measured. |
| Every relay adapts the timeout after which it counts as cut off | Failed: a voter's restart beside a link of 1 Mbit/s took up to 9.0 s in 20 seeds, instead of 5.1 s. The reason was not traced. Only a relay with siblings now adapts it; that case was not measured. |
| Wait longer for the other observer's report | A wrong guess at the cause of detours around a paused target. It was [bug 461](../bugs/bug-461-waking-host-reroutes.md). |

## Figures

The simulator, with 60 hosts of two processes, two hops, a tick of 4.8 ms and a round trip of 3 ms. Five hosts without replicas pause for 20 to 300 ms, about a third of the time,
and all other processes for 3 ms, 20 times a second. One seed, with the first timeout of 2.5 ticks. The counters include the starved hosts.

| | First 2 s: before | After | Next 6 s: before | After |
| --- | --- | --- | --- | --- |
| Local reads of the others, % | 99.49 | 99.97 | 99.93 | 99.98 |
| Copy repairs | 490 | 0 | 0 | 120 |
| Repeated requests; duplicate ones | 143; 141 | 0; 162 | 34; 34 | 0; 626 |
| Relay takeovers | 14 | 1 | 12 | 5 |
| Packets/s of a host | 6,009 | 6,140 | 5,902 | 5,964 |

The old rule thus worked for hosts that stall this often, once it had reacted; the simulator does not reproduce the 93.4%. Runs without any route change had repairs too, which were not traced.
The 60 VMs now use [direct fan-out](direct-fan-out.md), where only the rules for relays and stalled targets apply. Before the limit on resending, their median host had 99.8% local reads,
and 97.4% with five more hosts starved. Two later runs on other VMs, without added starvation, resent 0.4 and 0.6M messages instead of 4.4M, and still had 397 and 717 relay takeovers instead of 1,036.

On real processes, the worst pair of hosts had no stale period over 100 ms in 20 pauses of its forwarder, against 12 to 16. Beside a distant command it had 0.8% stale reads, against 66 to 83%.

**Costs.** A head is 6 bytes longer. Each routed message is copied once or twice into a history of 16 ticks, of at most 1 MiB. A change of a route or relay duplicates messages.
A single cut link is avoided three quarters of the timeout later. A host that is cut from both forwarders is reached after 0.35 s, or 1.4 s on links over 1 ms.

## Three earlier changes, each measured alone

Three hosts of two processes ran on four cores of a busy machine, with an MTU of 1,500. Each change was switched off within one run, in alternating windows of 3 or 4 s.
Separate runs failed as a method: after 16 s the compilers still saturated the cores.

| Change, and load | With it | Without it |
| --- | --- | --- |
| Segments as one message; 40,000 updates/s, a tick of 9.6 ms. Agents' CPU time, us for each update | 24.3, 21.2, 22.4, 22.0 | 27.4, 25.3, 24.6, 23.8 |
| Update p50, ms | 30, 28, 29, 29 | 33, 31, 30, 28 |
| [The relay bypass](relay-bypass.md); 20,000 updates/s, a tick of 1 ms. CPU time | 101, 103, 97, 101 | 91, 94, 95, 90 |
| Update p50 | 9.6, 10.9, 15.9, 8.7 | 9.8, 14.4, 15.0, 10.7 |
| Update p50 of blocking callers | 2.6, 3.9, 3.6 | 4.7, 5.0, 3.7 |
| The writer's relay timeout of 20 ms instead of 5; the same load. CPU time | 101, 103, 97, 101 | 100, 96, 96, 96 |
| Update p50 | 9.6, 10.9, 15.9, 8.7 | 10.7, 14.8, 9.6, 8.1 |
| Relay takeovers in three simulated seeds, with short pauses | 5, 1, 0 | 3, 5, 3 |

- **Segments as one message** save 11% of the agents' CPU time, and stay. This was loopback again, not a network device.
- **The bypass** costs 8% more CPU time. Its latency was lower in six of seven pairs, by a quarter for blocking callers, so it stays. The evidence is weak.
- **The 20 ms** gain neither CPU time nor latency. They stay for another reason: they are the time that a relay has to wake after its whole host has stalled.
  With 5 ms, `ReroutingTest.pauseOfWholeHostDoesNotReplaceRelay` fails.
