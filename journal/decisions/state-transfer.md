# One mechanism for catching up

[A later entry](snapshot-window.md) replaces the pacing, the entries that travel with the chunks, and the passive loading.

## Problem

Five cases need missing log entries or a snapshot: a backup after packet loss, a learner, a new primary
that adopts a better log, a copy after packet loss, and a joining copy. The usual design has a
retransmit protocol for each and two snapshot protocols.

## Choice

The sender pushes each entry once and keeps no state for repair. Any follower that sees a gap sends its
(epoch, index) position. If that is in the source's log tail it gets entries, otherwise a snapshot.
`LogFollower` and `FetchServer` serve all five cases. Backups, the disk log and the change stream carry
the same entry bytes, so publishing is a memory copy and results need no message of their own.

## Snapshots are fuzzy

A hot partition's execution ids reach 100 MB. Copying them at one instant would stop the thread that
keeps every copy fresh for tens of milliseconds. A snapshot instead scans the live table in 56 KB chunks,
and is consistent once the log has been replayed over it. Entries hold values, so replay is idempotent.
The caller table is not, so it is encoded at the start position.

Replaying only after the last chunk fails for exactly that partition: its snapshot takes longer than the
64 MB log tail covers, and would restart forever. Entries therefore travel with the chunks. The one rule
is that no entry newer than a chunk is sent before that chunk has been acknowledged.

A snapshot comes from the primary's newest state, which may be uncommitted. A copy shows it only after
the change stream has passed its last index, and the primary's clock the next closed timestamp.

## Many copies at once

After a split, or when a host joins, every process of a host needs the same snapshots, of many partitions. Three changes
were made together, so their gains are not separate; [the runs](real-machines.md#catching-up) have the figures.

- **Nine partitions at a time.** With all 60 taking turns, each transfer also carried its partition's new entries for the
  whole time: the entire change stream once more for each process, which was about all that a process could fetch.
- **One snapshot per host.** A copy's chunks go to its whole host, and a sibling that needs them loads them passively.
  It may miss or reorder them, so the rule above is now also checked by the receiver: it restarts if it has applied an
  entry newer than the next chunk.
- **Entries of older epochs as frames**, packed and once per host, like any other gap.

Considered and not built: a snapshot broadcast in the stream, which costs healthy hosts as much as the others; and a
repair of a diverged replica from the keys of its tail, which would leave it without a valid log meanwhile.

Two needless replica snapshots are gone. A restarted replica keeps the entries that it replays as its log tail. And a
handoff waits for the old primary's fence reply: in 7 of 39 handoffs, both backups had answered first, so a shorter log
was adopted and the old primary diverged.

## A mistake caught while writing it

A transfer was first named by the request id that began it. If the server forgot the transfer and began
another for a retry of the same request, a late first chunk of one could be continued with the other,
and rows between their cursors would be missing. The server now numbers its transfers.

## Expiry without clocks

Rows with a retention could carry a write time, but times of different primaries cannot be compared, and
a delete entry for each row would double the log. The primary instead records its log index every
sixteenth of the retention, in an ordinary row. Rows older than the 17th mark read as absent, and each
replica sweeps them at its own pace.
