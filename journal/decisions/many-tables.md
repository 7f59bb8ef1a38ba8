# Costs that grew with the number of tables

Each partition's copy and replica rebuilt its whole table index for each new table, on the agent.

| Cost | Change |
| --- | --- |
| The index was copied on each write | A table is published into its slot with a release store, and the array is replaced only to double. The lookup must return the element that it has compared: loading an empty slot again could now return another table. |
| During a reload, each tick summed the bytes of all tables | One counter for each partition |
| A row's retention was found by a linear search, and building that list was quadratic | A hash index |

A `ConcurrentHashMap` would have boxed the table id on the read path.

| 400,000 rows in 4,000 copied tables, four JVMs on three cores, one run each | Before | After |
| --- | --- | --- |
| Load | 17.2 s | 10.3 s |
| Heap that a join allocates | 9,931 MiB | 53 MiB |

The changes were measured together. That workload has no retention, so the gain is attributed to the index. Test: `TableSetTest`.

## What is left

By reading; none was measured.

- The tombstone sweep visits each of a partition's tables once in 64 deletes, and the expiry sweep each replicas-only table once a millisecond.
- `DeclarationGate` copies its set for each table that a process uses without having declared it. That is quadratic, on the calling thread.
