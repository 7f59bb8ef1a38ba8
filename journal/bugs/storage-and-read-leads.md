# Leads on storage, copies and reads

Independent model-run testing and code review left these leads. Unless a test is named, each verdict is from reading the code,
and nothing was reproduced.

## Fixed elsewhere

| Lead | Where |
| --- | --- |
| Deferred row writes are overwritten in the range buffer | [1](bug-001-late-frame-corrupts-copy.md) |
| A failed sync; a lost page cache; a slow sync after a ring's deletion; a replaced segment | [2](bug-002-failed-sync-hole.md), [9](bug-009-lost-cache-without-ring.md), [10](bug-010-deleted-ring-slow-sync.md), [145](bug-145-replaced-segment.md) |
| A late clock sample | [12](bug-012-late-clock-sample.md) |
| `getVersion` after `STALE`; a refused setter | [17](bug-017-version-of-absent-row.md), [18](bug-018-refused-setter.md) |
| Oversized and large forwarded reads | [29](bug-029-forwarded-reads-starve.md), [118](bug-118-large-read-blocks-agent.md) |
| Transfers that never end; a response longer than the socket buffer | [95](bug-095-catch-up-never-ends.md) |
| Memory of range buffers, feeds and closed subscriptions | [98](bug-098-gap-buffers-exhaust-direct-memory.md), [99](bug-099-subscription-exhausts-heap.md), [125](bug-125-closed-subscriptions-keep-memory.md) |
| A command or a reload lowers the row limit | [104](bug-104-new-process-halves-row-limit.md), [106](bug-106-reload-rejects-inserts.md) |
| Admissions postpone a restart; a lagging backup; a blocking low-priority call | [111](bug-111-restart-wait-never-ends.md), [120](bug-120-lagging-backup.md), [133](bug-133-low-priority-call-blocks.md) |
| A late return, or a lost announcement, of a blocking call | [126](bug-126-returned-call-rejected.md), [the announcement](bug-new-missed-call-announcement.md) |
| `close` reports success without a handover | `Node.reportLeaveTimeout`. Pending updates end as `UNKNOWN` or `NOT_APPLIED`. |
| Small checkpoints starve a large one | `Checkpointer` orders them by arrival position plus length. |
| A new epoch discards a snapshot in progress | `LogFollower.follow` keeps it if the source stays. |
| A subscription allocates before its limit is checked | `ListenerAgent.subscribe` checks first. |
| Pending updates are limited by count | [Long updates](bug-new-long-updates-exhaust-heap.md) |
| Key changes and evicted sources | `CipherGuardTest` covers both. |

## No bug

| Lead | Why |
| --- | --- |
| `FetchServer` serves transfers in progress first, and `FetchScheduler` admits nine | Each transfer ends, so a new one is only delayed. Replicas have their own queue, and an unresponsive source gives up its slot. |
| One stalled partition fills a `SendWindow` | Every other partition may still send its oldest request. They lose throughput, but progress. |
| One stalled partition fills `LogMemory` | The send windows admit a few MiB for each primary, against a limit of 134 MB, whose effect is back pressure. |
| Results stay after lost receipts, or below 32 KiB | They do not grow, and the next request or the caller's expiry frees them. |
| `PeerTable` never drops a host | Readers may keep its bounds. It is one small object for each boot. |
| A release with an `updateId` is rejected while the row memory is full | It inserts its id, so it is `REJECTED` as a whole, with the cause, and can be repeated. Until then the book has less headroom, never more. |
| A session's updates are limited by count | The application chooses `maxInFlight`, and knows the length of its arguments. |
| A subscription's backlog during a scan may reach 512 MiB | It holds only the changes that arrive during one partition's scan, and docs/guide/api.md counts them as heap. A lower limit would restart that scan for ever. |
| An unreachable backup does not hold up a seal | The seal must still be committed, and one sealed log opens the partition. |

## Not settled

No wrong answer follows from these, but each could exhaust a heap or cause a failover.

| Lead | Present bound |
| --- | --- |
| Transfers, their copies of the caller table, and `EarlyChunks` | One transfer for each peer and partition, until its timeout; 32 chunks for each follower |
| No byte budget for the results, frames and feeds of a duty cycle | The send windows limit what one cycle can commit. Lost messages are fetched again. |
| Packets that await the address resolution of dead hosts fill the send buffer | [Reproduced](bug-new-dead-hosts-fill-send-buffer.md) with a `wmem_max` of 208 KiB, of which members warn. |
| Finished updates keep their results until their callbacks have returned | 32,768 futures: 128 MiB or more with the longest results |
| With `fsync`, acknowledgements wait while the syncer reads a segment that was touched | The log's length; a delay of 300 ms moves the primaries |
| Admission notices, and the requests of commands, go only by address | A cut link makes that join or command time out |
