# Entries without their zero bytes

## Problem

An update of the firm's mix is an entry of about 230 bytes: a header, a result and 2.4 whole rows. It is sent twice and logged three times, 690 bytes on disk.
At 2M updates/s, hosts that share a disk would write 1.4 GB/s before checkpoints. A byte on the wire costs about 1.4 ns, mostly in AES-GCM, and a
byte on disk about 1.3 ns on the log threads. Checkpoints are paced by the log's length, so they scale with it too.

## Options

| Option | Result |
| --- | --- |
| Only the changed fields of a row | Not built. Replay over a fuzzy snapshot, patches and frames all rely on whole rows. |
| A shorter header | Not built. It saves at most 25 of 230 bytes, and changes the stored format of every entry. |
| A difference against the previous entry | Not built. A message often has one to three entries, and no state may pass between messages. |
| Runs of zeros, without `Long.compress` | Not built. Each run depends on the previous one, about 17 cycles by calculation. |
| **A mask for each 8 bytes, and the bytes that are not zero** | Below |

The primary packs once. Its own log, and the backups' logs, take those same bytes, so an update costs one packing and two unpackings.
The log tail in memory stays plain. Entries that packing would lengthen stay plain, as do those that a replica fetches.

Packed entries start with a length of 0, which no plain entry has. The storage treats both as opaque, so its record format is unchanged,
and the logs of earlier releases open as before. Those releases refuse directory format 5.

## Figures

The method is that of [the owner's cycle](owner-cycle.md), at 200,000 updates/s; ns for each update, three alternating runs.

| | Plain | Packed |
| --- | --- | --- |
| Bytes on disk | 790; 820; 817 with checkpoints, 690 without | 343; 345; 344 without |
| Transport | 1,731; 1,766; 1,603 | 1,455; 1,478; 1,600 |
| Replication, with packing | 544; 535; 442 | 800; 822; 853 |
| Log threads | 1,298; 1,281; 1,148 | 1,047; 1,005; 1,068 |
| Agents' total | 11,213; 11,492; 9,711 | 10,914; 10,827; 11,553 |

**The bytes halve, and the agent gains nothing directly:** packing costs about what the transport saves. The guess was 40 ns for each pass; it is 80 to 100.
The packed runs had not reached the length at which compaction starts, which flatters their log threads and their total. Checkpoints took 386 to 467 ns in
the plain runs, and by calculation take half of that now.

`Long.compress` and `Long.expand` are single instructions with BMI2. They are slower on AMD processors before Zen 3, and on ARM without SVE2; neither was measured.
Results are not packed: that would save about 35 bytes of an update's traffic.
