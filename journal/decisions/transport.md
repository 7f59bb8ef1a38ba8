# Transport

## Problem

240 processes on 60 hosts exchange change streams, requests and replication in every tick. Packets
and wake-ups limit this, not bytes: queues grow above about 15,000 packets/s per host. A paused
process must delay nobody.

All timings below were measured on a loaded machine (32 cores, load average 15 to 22), on loopback,
in one short run each. They are indicative only.

## UDP against TCP

`FanOutBenchmark`: the CPU time to send 14 packets and receive 14, which is a relay's tick at 60 hosts.

| packet length | UDP, `sendmmsg` and `recvmmsg` | TCP, no delay, without a selector |
| --- | --- | --- |
| 200 B | 66 us | 147 us |
| 6,000 B | 75 us | 130 us |
| 60,000 B | 158 us | 207 us |

UDP was chosen. Requests and streams need end-to-end repair for failover anyway, and a connection to
a paused process fills with stale frames that delay fresh ones. The cost: at an MTU of 1,500 bytes,
one lost fragment loses a datagram of up to 64 KB. `real-machines.md` has a run at that MTU.

## One packet per neighbour and tick

- One process per host, the relay, uses the network. Its siblings use shared-memory rings.
- A packet has a head for its target (unicast frames, clock samples, link state) and a body of
  broadcast frames. The body is checksummed or encrypted once and shared through an iovec.
- Above 16 hosts, the hosts form rows and columns, and a message takes at most two hops. The layout
  includes hosts that are down, so a failure does not shift it. A circulant layout would have no
  incomplete row, but it delivers twice to the hosts where it wraps around; it was not built.

| one thread per process | result |
| --- | --- |
| 60 hosts, 2 ms sleep per tick, 20 MB/s of broadcasts | 6,450 packets/s per host, probes included |
| 6 hosts of 2 processes, 0.5 ms sleep, 48 KB broadcasts | 388 MB/s into every process |
| `TransportBenchmark`, 48-byte messages, 12,000 per tick | 160 ns of CPU per message, end to end |
| `TransportBenchmark`, 96-byte broadcasts | 6 us of CPU per packet sent and received |

Without a secret, the allocation that JMH reports is its own constant overhead per iteration.

## Failures

- **Relay.** Each process publishes a deadline and a status in its ring's header, and each selects
  the best live one. There is no agreement, because two relays only duplicate messages. Every packet
  names its host's relay, and any process forwards what reaches it. A relay that hears no other host
  for 50 ms yields, in case only its own socket is cut off. At first such a process still sent link
  heartbeats; if it could not read the rings either, they contradicted its successor's and made
  routes flap. It now sends none until it hears another host.
- **Link or intermediate host.** Each packet says whether its source hears the target, and lists the
  neighbours that it cannot reach. The source then picks another common neighbour, or sends directly.
  Broadcasts still take the default path, and a rerouted host gets an addressed copy in addition, so
  the bodies stay shared. The same code routes around a cut link in direct mode.
- **Timeouts** start at 5 ms for a relay and 12 ms for a link. They follow twice the longest recent
  gap, so an overloaded machine does not flap, and one outage at most doubles them. Silence is
  measured up to the start of the last poll, so a paused process does not suspect its neighbours.

With a 300 ms pause of a relay, the longest gap in any other stream was 6 ms (3 hosts of 2 processes).
With a paused intermediate host it was 21 ms (20 hosts). Messages in that gap are lost.

## Why the ring is not Agrona's

`BroadcastReceiver` advances its cursor by a length that it reads before it validates. From its
algorithm, a reader that is paused at that point and lapped advances by garbage; this was not
reproduced. Pauses are routine here, so `BroadcastRing` validates before it advances. It also lets a
reader skip another member's records without a copy. `BroadcastRingTest` laps a reader in the middle
of a record, and `BroadcastRingStress` is the jcstress test (33 million samples on x86-64, none torn).

A ring has 8 MiB: 20 ms of the fastest stream, and six processes fit in a container's default
`/dev/shm` of 64 MiB. Its pages are reserved at the start, so a full file system is an error and not
a later `SIGBUS`.

## Deleted ring files

Siblings kept their mappings of a deleted file, so nothing failed until a member expired and was admitted again. They then found no
ring, took it for a dead process's, and never tried again. Ending the member as `FAILED` would be simple, but one logout would then stop every
process of a host. An unlinked file cannot be linked again. So the writer checks its path four times a second, with one system call,
and moves to a new file. Its last heartbeat in the old ring tells readers to reopen, and a missing ring is retried. Records in between
are lost, which the protocol repairs like any loss. Only a file that cannot be created for 2 s ends the member.

A process that starts after the directory was replaced has another host instance id, and reaches the older ones through UDP.

## Cluster secret

Packets are encrypted with AES-256-GCM, under a key per member id that HKDF derives from the secret,
and that changes every 2^22 sections ([why](assumptions.md#faults)).
The secret is [stretched](encryption.md) first. Each source has a replay window. A packet
names its target's member id, which is new at every start, so it cannot be replayed to another or a
restarted process; a sender that knows only an address learns the id from the reply to its first
packet, whose message is lost.

| `TransportBenchmark`, one tick of 30 packets | CRC32C | AES-GCM |
| --- | --- | --- |
| 96-byte broadcasts | 179 us | 287 us |
| 48 KB broadcasts | 854 us | 1,256 us |
| Allocation per packet sent and received | none | 2.9 KB |

The allocation is inside the JDK's cipher: about 19 MB/s in a relay at 60 hosts. HMAC-SHA256 would
allocate far less, but it does not encrypt and is slow without SHA instructions; it was not measured.

### OpenSSL instead of the JDK's cipher

That allocation causes young collections in the process that keeps every copy fresh. The system's libcrypto computes the
same bytes through FFM, and the JDK's cipher remains for systems without it. To encrypt and decrypt one section, on an
idle cloud VM, in three alternating rounds:

| Length | JDK | libcrypto |
| --- | --- | --- |
| 200 bytes | 1.0 to 1.2 us, 1.8 KB allocated | 0.9 us, none |
| 6,000 bytes | 3.2 us, 1.7 KB allocated | 5.3 to 5.4 us, none |

It is slower for long sections, which it also copies twice. At 60 hosts that is under 1% of a core.
