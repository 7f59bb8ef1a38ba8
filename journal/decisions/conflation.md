# What the change stream carries

## Problem

Every member applies every update, so the stream's cost per update limits the cluster's rate. The stream carried whole
log entries: a 39-byte header, the caller's result, and rows of replicas-only tables, none of which a copy needs. In
the comparison benchmark that is 110 bytes per update to each of 11 members. A profile put about 30% of an agent's time
in applying frames, 27% in sending and receiving, and 5% in scanning other callers' results.

## Options

| Option | Verdict |
| --- | --- |
| Whole log entries, one format for backups, disk and copies | The first design; it is in commit `6aadf5e` |
| Rows only (`ChangeBatch`), and each result only to its caller | Built: 73 bytes per update in the benchmark |
| The same, with one value per row and release time | Built; the default |
| Results in a skippable block of the frame | Not built. Every host would still receive 25 to 45 bytes per update. Unicast results share the packets that exist anyway. |
| Conflation as an option of a table | Not built. The default would be the slow one, and a listener on such a table would silently miss changes. |
| Multicast | Not built. Cloud networks lack it, and each packet's head is specific to its link. |

## Listeners need every change

A member with subscriptions broadcasts their table ids in `EVERY_CHANGE` four times a second, and no primary conflates those tables for 2 s after that.
Correctness does not depend on that message: a subscriber treats a section that is conflated in one of its tables as lost and fetches it,
and fetched sections are never conflated. `ConflationTest` drops the announcements to show this.

The switch was at first global, so a listener on limits ended the conflation of positions, which omits 20 to 24% of the writes at the firm's rate (below).
The obstacle was that a subscriber must know which tables a batch has conflated. A row that has replaced a write now has a bit in its tag, at no cost in bytes.
The gain with a listener was not timed again.

## Why it is safe

All entries of a batch have one release time, so no read time selects a replaced write. A copy that already has the
first part of a batch applies only the rows with newer versions, which leaves it at the same state. A write replaces
the newest earlier row of its key only if the lengths are equal, and is appended otherwise. Hashing the value length
with the key looked simpler, but lengths 8, 16, 8 would then replace the first row and let the second win.

## Figures

12 members, closed loop, `6aadf5e` against `96b62f5` alternately. Other tenants took about a sixth of the CPU time in
all six runs, so only the ratio means much.

| | Before | After |
| --- | --- | --- |
| Updates/s | 1.32M, 1.49M, 1.46M | 1.58M, 1.96M, 2.06M (1.34 times) |
| Bytes sent per update, to all members | about 1,490 | about 830 |
| Writes omitted, closed loop | | 34 to 36% |
| Writes omitted at 400,000 updates/s | | 20 to 24% |

By calculation, the new format alone gives about 1,150 bytes per update, so it and conflation each save half.
`tuned-figures.md` has the firm's load with a listener, which is the new format without conflation.

The share of omitted writes rises with the length of a duty cycle, so an overloaded cluster becomes more efficient.

## The gain of conflating by table

The time for which a copy decodes, appends and promotes an update, by [the method of the promotion entry](promotion.md#method). One run, in which the three builds alternated 60 times.

| Tables that are not conflated | 400 updates a tick, ns | 1,920 updates a tick, ns |
| --- | --- | --- |
| None | 314 | 352 |
| Limits, as with a listener on them | 294 | 374 |
| All, as such a listener caused before | 371 | 508 |

So with that listener it saves every copy 21 to 26%. The first two rows differ by the noise.
