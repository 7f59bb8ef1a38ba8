# An owner bypasses its relay

## Problem

Under load, every agent runs only on its ticks, so each hop costs half a tick, its own cycle, and any wait for a core. A request passed four agents, and so did its result.
A frame passed three, and the release delay must cover the stalls of all of them. [The stages of an update](update-stages.md) has the trace and its method.

## Design

In a layout of one hop, an owner sends its frames and results to the other hosts' relays itself, and they send requests to its socket. The caller's side is unchanged.

The first idea was to repeat the relay's link states and detours in every owner. That is not needed, because the old route remains:

| Condition for the bypass | Fault that it covers | Fallback after |
| --- | --- | --- |
| The owner's relay reports, in its ring's heartbeat, that it reaches every host directly | A cut or lossy link between hosts; a dead host | The relay's link timeout, from 12 ms |
| Every other relay answers the owner's probe, which it sends every 50 ms | A cut between just these two sockets, in either direction; a new relay | 175 ms; at once for a new relay |
| A relay sends to an owner's socket only while its broadcasts arrive from there | The same, from the other end. The relay also need not know who is an owner. | 50 ms more |
| Periodic messages never bypass | An owner whose socket is cut stays a member | |

A switch reorders about one tick of messages, as a detour does. While a host is dead but still a member, the whole cluster is on the old route. `RelayBypassTest` has a case for each row.

## Figures

`medium.yaml` on a quiet 32-vCPU machine, with a prototype that lacks the conditions above. The variants alternated within one run, in windows of 3 s. The machine became quieter during the run.

| Variant | Update p50, ms | Release delay, ms | Request; result in transit, ms | Local reads, % | Owners' and relays' cores |
| --- | --- | --- | --- | --- | --- |
| Through both relays | 14.5, 14.6, 10.8 | 9.7, 9.6, 6.4 | 1.8, 1.7, 1.6; 1.9, 1.8, 1.6 | 99.45, 98.97, 99.85 | 6.7, 6.6, 7.0 |
| Frames and results bypass | 13.1, 11.0, 9.2 | 8.3, 7.2, 4.8 | 1.7, 1.6, 1.5; 1.3, 1.2, 1.1 | 99.47, 99.72, 99.91 | 7.0, 7.0, 7.2 |
| **Requests too** | 12.0, 11.9, 9.0 | 7.6, 8.2, 5.2 | 1.1, 1.3, 1.0; 1.3, 1.3, 1.2 | 99.65, 99.00, 99.77 | 7.0, 7.1, 7.3 |

The median falls by 17%, for 0.3 to 0.5 cores: an owner sends 9,700 packets a second instead of 4,500. The bypass of requests saves 0.5 ms of their transit, which the noise of the release delay hides in the median.

The shipped code has two disturbed runs at full size, without a violation. Its result took 1.3 to 1.4 ms in the calmest windows, against 1.8 to 2.0 with the bypass off; their medians are too noisy to compare.

## Not built

| Option | Reason |
| --- | --- |
| The bypass in a layout of two hops | It would save up to a tick of 4.8 ms, but adds 14 packets a tick to each of 60 hosts, where packets are scarce. Only real machines can decide that. |
| Callers that send to the owners themselves | 24 processes would send 144,000 packets a second, about 2 cores, for 0.6 ms. |
