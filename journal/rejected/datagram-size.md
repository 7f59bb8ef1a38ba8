**Not shipped.** This describes the data path rewrite, whose code is in commit 87df54d. No release contains it.

# Datagram size, repair and congestion

## Problem

Packets of up to 64 KB were single datagrams, which IP cut into 45 fragments at an MTU of 1,500 bytes. One lost fragment lost the
packet, and its other fragments stayed in the receiver's reassembly memory for 30 s. After 2 s of congestion that memory was full, and
the kernel dropped every fragmented datagram, while heartbeats passed. Nobody slowed down, and every repair was an end-to-end timeout.

## Segments

| Option | Result |
| --- | --- |
| Messages of at most one MTU | Rows, entries and snapshot chunks are longer, so every protocol would reassemble by itself. |
| Seal the packet, then cut it | One cipher call, but a forged segment spoils a packet, and a forged NAK is believed. Not built. |
| Seal every datagram whole, for each target | Encrypts a broadcast 14 times at 60 hosts. Not built. |
| Seal the body once in slices, and a 36-byte head for each target | Chosen. It costs 96 bytes of each 1,472, and two cipher calls at the receiver. |

The MTU comes from the kernel's route, through a connected socket that sends nothing, so loopback keeps 65,507 bytes with no special
case. `EMSGSIZE` has no path of its own: the datagram counts as lost, and a loss makes the flow ask the kernel again. Five round trips in
which long datagrams are overtaken and none arrives mean a black hole. The length then steps down through common MTUs to 1,232 bytes,
and the full length is tried again after 10 s, then at doubling intervals. A sealed slice cannot be cut again, so each step discards the
queue, which the protocols above repair. On a loopback interface whose MTU fell under load, that was 10 to 24 of 300 messages, over IPv4,
IPv6 and a dual-stack socket, and the kernel counted no fragment.

The endpoint joins consecutive datagrams of one length for `UDP_SEGMENT` by itself, so the transport and the simulator know only datagrams.
It copies a body for each target now; sharing it through an iovec would need two for each datagram.

## Repair

- **In order.** A copy or backup answers a gap with a fetch, and a caller by repeating its window. Out-of-order delivery would thus repair
  each loss twice. Segments wait behind a gap instead, except heartbeats, leases and acknowledgements.
- **No extra packet without loss.** Acknowledgements ride on reverse traffic, which may come late or from another process, so a probe after
  one round trip would follow most requests. A small packet therefore has no timer. The next datagram of the flow, even an empty one,
  reveals its loss, and for 2 s after a loss every tail is probed. The first loss on a quiet flow still waits for that next datagram.
  The tail of a long packet is the receiver's timer, since it knows that more must follow.
- An answer is requested for each quarter of the window, and for a length that the path has not carried yet. Otherwise a flow of only
  long datagrams would never find a black hole.

The order hid datagram faults from the protocols above, and two tests lost the case that they were written for. Seeds now also lose,
duplicate and reorder whole messages above the transport.

## Congestion

`FlowTest` offers 1,000 messages of 60 KB, one in each round trip, and these arrive in that time:

| The window shrinks | 1% random loss | 5% random loss |
| --- | --- | --- |
| On any loss | 928 | 180 |
| **When over 8 of 64 datagrams are lost** | 997 | 996 |

Both send 16 datagrams a round trip into a bottleneck that passes 20. The price of the threshold is that a full queue drops up to an
eighth, which is unfair to TCP on the same port. Delay would tell congestion earlier, but here a round trip is mostly waiting for a
core; it was not tried. There is no pacing: acknowledgements clock the window, and a new flow starts with all 2 MiB.

`CongestionTest` offers 3,000 updates/s of 2 KB, and limits every port for 2 s, with a queue of 128 KiB. Updates applied in that time,
in simulation, as each change was added:

| | 40 Mbit/s | 10 Mbit/s |
| --- | --- | --- |
| The window alone | 801, and 28 snapshots | 58, and every partition fails over |
| Callers shrink their window, fetches wait, and NAKs report only changes | 1,286, and 20 snapshots | 68 |
| Segments live for 8 timeouts, and the window falls to what was not lost | 1,488, and 1 snapshot | 232 |
| The payload alone would allow | 3,000 | 750 |

- The window alone only moved the overload into the send queue, which dropped it. The congested path is usually behind the primary, so
  the primary tells its callers, and only if too few backups are free for a commit. Pausing its admission queue would have stopped its
  other partitions and reads too. Shrinking on latency would punish a slow disk.
- A NAK for each datagram behind a gap took a tenth of the congested link.
- With a fixed lifetime of 200 ms and 100 ms in the switch's queue, no repair arrived in time. The queue was discarded before its losses
  were counted, so the window stayed large.

`stategrid-benchmarks/congestion`, alternating with commit 1d28820 on an otherwise idle VM of 32 cores, three runs each:

| | 1d28820 | Now |
| --- | --- | --- |
| Seconds until the full rate, without a backlog | 29, 30, 30 | 1, 1, 1 |
| Failed updates | 34,568, 34,642, 39,562 | 0, 0, 0 |
| Updates/s during the congestion | 420 to 1,163 | 1,818 to 2,710 |
| New epochs, of 60 partitions | 558, 588, 486 | 4, 0, 3 |

The remaining epochs were not traced. A sudden congestion drops heartbeats and leases at the switch for a few round trips, whatever
their priority at the sender, and that is the likely cause.

## CPU time

In the same runs, with a secret, in us. The third round had the least steal time.

| | 1d28820 | Now |
| --- | --- | --- |
| `TransportBenchmark`, a tick of 30 packets of 96 bytes | 282, 287, 196 | 275, 211, 208 |
| The same with 48,000 bytes | 1,768, 1,641, 1,174 | 1,326, 1,735, 1,170 |
| `PacketBenchmark`, 100 bytes, with its own flush and poll | | 8.9, 12.3, 8.2 |
| The same with 60,000 bytes in one datagram | | 55, 110, 63 |
| The same in 44 datagrams | | 106, 171, 108 |

So a small packet costs about 7 us in a batch, as before, against the 5 us of a bare program: the savings below only pay for the
order, the repair and the second socket. A segment costs 2.4 us, against 2.1.

In a profile of `PacketBenchmark` with 100 bytes, the kernel takes 65%, with no function above 2%; libcrypto and its string comparisons
13%; and all Java code 16%. With 60 KB at an MTU of 1,500, the cipher takes 60%, and the kernel only 11%.

- Decrypting from the socket's buffer removed three copies, and the cipher's calls skip the thread transition. In a small packet's
  profile, the effect is within the noise.
- Passing heap arrays to libcrypto removes two more copies, but allocated 72 bytes for each packet: the compiler kept the `MemorySegment`.
- About a third of libcrypto's time on a 1,400-byte section is OpenSSL 3.0 looking up parameters by name. Calling the provider's functions
  directly would avoid part of that; it was not tried.
