# How a frame encodes its rows

## Problem

Every host receives every frame, so a nanosecond of decoding costs 12 to 60 times a nanosecond of encoding. Bytes matter too: uncompressed
entries once needed 76 MB/s into every host ([real-machines.md](real-machines.md)). At a light load, the most
frequent message is a heartbeat frame without rows, in which each partition took 24 bytes.

The first compressor knew nothing of rows. It cut a finished frame into segments with a 4-byte header, and XORed each with an earlier one of the
same length. A relay expanded the frame into its ring, and each subscriber then validated the batches in another pass.

## Design

- A row is coded against the previous row **of its table**. Table id and lengths are sent only when they change, and a key that equals the
  routing key is a flag. No state passes between frames, so a lost, repeated or reordered frame needs no care.
- The masks of a value precede its bytes. Before, each mask followed the previous word's bytes, so every word waited for a load.
- The decoder writes `ChangeBatch`es that are valid by construction. It checks its limits once per row, in padded arrays, and there is no second pass.
- A section that would not shrink is sent as it is, so random rows of the longest update still fit a message.
- A section's header omits what equals the previous section's. An idle partition takes 6 bytes, or 10 with another epoch or after 2^31 entries.
- The ring carries the compressed frame. With one copy per host, usually one process decodes it.

## Figures

[apply-path.md](apply-path.md) has the method. `counter` is the comparison's increment of a 48-byte row at 270 updates per frame, and `risk` the
risk model at 330. Every variant conflates. Figures are per update, and exclude encryption, the kernel and the writes to the copy.

| Encoding | `counter`: decode, ns | bytes | `risk`: decode, ns | bytes | Primary's whole time |
| --- | --- | --- | --- | --- | --- |
| Segments, then validation (`a6ccd94`) | 34 (33 to 42) | 14 | 65 (61 to 71) | 30 | 1 |
| **By table** (`d09ebc9`) | **15** (14 to 21) | **10** | **33** (30 to 35) | **26** | 0.97, 0.98 |
| Uncompressed | 6 (4 to 8) | 32 | 9 (8 to 10) | 58 | 0.94, 0.96 |

At 20 updates per frame, decoding fell from 76 to 40 ns and from 139 to 80 ns, and the bytes from 28 to 20 and from 59 to 46.

| Heartbeat without rows | Before | After |
| --- | --- | --- |
| 5 partitions | 88 bytes, 343 ns | 48 bytes, 103 ns (93 to 148) |
| 10 partitions | 168 bytes, 465 ns | 78 bytes, 141 ns (123 to 166) |

These times include the timer's own cost. The indexes were small; with larger ones only the old encoding grows.

The figures above are from the rewrite in commit `87df54d`. For the port, `ApplyBenchmark 200 512 24 3` ran on `dfd8afcb` and on its parent,
alternately on a busy machine, with a timer around the expansion and the decoding. It has 33 risk updates in a frame.

| For each update, in the third round | Segments, then validation | By table |
| --- | --- | --- |
| Decoding, ns | 201, 196, 127 | 92, 75, 63 |
| Decoding and applying, ns | 611, 538, 344 | 465, 369, 307 |
| Bytes | 35.0 | 25.2 |

The cost: with `local_copy=private`, each process now decompresses, where the relay did that once for its host.

## Options that were not kept

**Only changed fields.** A prototype of the encoder used each row's own previous value as the reference, which gives the bytes of such a design. It
saved 4 of 26 bytes in `risk`, 5 of 35 at 67 updates per frame, and 1 of 10 in `counter`. Against uncompressed rows it saves more than half, but compression already has most of that. What is left
is keys and the bytes that really change, among them a checksum of 8 in each risk row. The prototype's decoder did the same work as before, and the rest was not
built. The primary would have to keep each row's last published value. A listener has no stored row to patch, a fuzzy snapshot or an import
replays entries over newer rows, and a host may get the same entries twice. Each is a way to a wrong row, for a seventh of the bytes.

**No compression.** It is the cheapest to decode, but has two to three times the bytes, which every relay must also decrypt, encrypt, and copy through the kernel.
Those costs were not measured here.

**A loop that C2 does not count,** to avoid its pre- and post-loops for values of 4 to 8 words: decoding took 10 to 20% longer, in one run on a loaded machine.

**A digest of all partitions' positions** would make a heartbeat constant in size. It was not built: a collision would make a stale copy look fresh, and
the receiver must still publish a closed timestamp for each partition.

## Tests

`FrameWriterTest` compares each decoded section, byte by byte, with the uncompressed encoding of the same entries, and passes whatever survives
random damage through the validator of that encoding. The simulation has no other path for frames, so its oracle checks every row that the codec produces.
