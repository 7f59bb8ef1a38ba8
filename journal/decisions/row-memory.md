# Bounding an owner's memory

## Rows

Every member applies the same writes, so all reached the end of their 64 GiB pool, or of the machine's memory, together. The
restart then loaded the same rows.

A backup or a copy cannot refuse a committed entry, so only the primary can enforce a limit, before the commit.

| Question | Options | Choice |
| --- | --- | --- |
| Whose limit counts | The primary's alone lets a smaller backup die. Every member's lets one small reader stop all fills. | Every owner's. A member without replicas fails alone, at 1.5 times its limit. |
| How primaries learn of it | The cluster state needs a coordinator and a consensus round. | A broadcast every 100 ms while full, which lapses after 2 s. The overshoot was 0.2 MiB at a limit of 200 MiB. |
| What is metered | Allocated bytes fall only when a segment is below 44% full, so deleting a third of the rows would free nothing. | A charge for each row, equal to its mean cost. 200 MiB of 48-byte rows had allocated 210 MiB. Allocated bytes at 1.25 times the limit are a second condition. |
| What is refused | Refusing every insert also blocks an update that deletes as much as it adds. | An update whose net charge is positive on a full owner. It is computed only while one is full. |
| The default | A fixed size is wrong on most machines, and a fraction of the machine is wrong with ten members on it. | Half of the member's share of the host, or of its container. It later came to [exclude the processes' other memory](process-memory.md). |

The limit is not enforced at a start, so a member always comes back with its rows, and they can be deleted.

## Results

A result was freed only by its caller's next request, and the buffers never shrank: bursts of 4 KB results left 526 MiB on
the heap. A no-op request would have needed no new kind of entry, but it would time out, count as an update and delay `close`.
Instead, a channel that goes idle with 32 KiB of results sends a receipt, and the primary logs it for all replicas. Buffers
above 16 KiB shrink when they were mostly unused for 2 s, so steady load still allocates nothing. After a burst of 2,000 such
results in each of 60 partitions, three members in one JVM hold 30 MiB of heap, against 12 MiB before it.

## Other structures

| Structure | Bound |
| --- | --- |
| Answers to forwarded reads that wait for a commit | Was 16,384 of up to 60 KB; now also 16 MiB |
| A call's row buffers | 4,096 for each table; now dropped after 2 s without a call of over 64 rows |
| Admission queue, loopback queue | 16 MiB each |
| Log tails | 67 MB, and twice that while entries are unpublished |
| Entries that arrive ahead of a gap | 2 MiB for each partition |
| Caller tables | One record set for each member, freed when it expires |
