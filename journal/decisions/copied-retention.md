# Copied tables with a retention

## Problem

A retention needed a replicas-only table, so expiring state was never read locally: a login session took 560 to 810 us to read, against under 1 us without a retention.

## Options

| Option | Result |
| --- | --- |
| Copies filter by the expired version, as replicas do | Not built. Each read would load one more word, each copy would need its own sweep, and the mark would have to be released like a row. Subscribers would get no event. |
| Copies filter by their own clock | Not built. Two processes would disagree about one version, and a row could return after a failover to a host whose clock is behind. |
| **The primary logs a delete** | No change to reads, copies, snapshots or subscriptions. It costs a log entry for each expired row. |

The expiry marks of replicas-only tables already give the highest expired version, through failovers and stops, so `ExpiryDeleter` only has to find the rows.
An index by version would cost every write. It uses the snapshot cursor instead, and reads each candidate again before its delete, because an update may have renewed it since.

## The rate

A fixed rate either lets a mass expiry delay updates, or lets fast inserts grow the table without bound. So time earns 2 million credits a second for the whole cluster,
and each net new row of a partition earns 20. A visit costs 1 and a delete 10 more.

In the simulation, one of 60 partitions gets 200,000 inserts a second with a retention of 150 ms, so 30,000 rows are live:

| | Rows after 101,000 inserts |
| --- | --- |
| Time credits alone (3,000 deletes a second for that partition) | Over 98,000 by calculation: the table grows without bound |
| With the credits of new rows | Under 50,000, which `CopiedRetentionTest` requires |

I expected 3,000 deletes a second once the inserts end, and saw 2,000: a pass also visits the rows that are too young for its version.
The cost on real processes under the firm's load was not measured.

## What must not filter

The first version of the backup dropped every row at or below its table's expired version. For a copied table that loses data: if its retention is removed, such rows stay for good.
The replicas' sweep has the same fault in a worse form, because a row that it removes gets no delete, and stays in the copies. With that sweep enabled, all four seeds of the fault test fail.

`set-retention` refuses a copied table that has none. One mistyped name would otherwise delete the positions.
