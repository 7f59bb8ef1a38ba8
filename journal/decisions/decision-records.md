# Decision records

**Problem.** Nobody could say afterwards why an order passed, or who changed a limit.

**Choice.** The deciding update writes a numbered row on the replicas. Marks, fills and `RESERVE` write none, and their code is unchanged.

## Refusals

A rejection discards all writes, and so the record. A second update would lose it in a crash. A new core call that discards only earlier writes would have to reload every open row.
So the checker's processor undoes its reservation, and applies. `RESERVE_ORDER` must keep its outcome `REJECTED` for released programs, so only its grants are recorded.
`tryReserve` records no refusal: a runaway caller at a halt would turn millions of free calls into updates.

## When nobody archives

| Option | Verdict |
| --- | --- |
| Refuse orders at a full log | A stopped tool would stop trading, also for users who never wanted an archive. |
| Only a retention | One runaway caller fills the row memory, which then blocks fills. |
| Only a maximum for each book | Quiet books would keep their records for years. |
| 7 days, and 1,000,000 for each book | Chosen. It is the retention of closed orders, and four minutes of a book with 4,000 orders/s. The archive names each gap. |

A halt used to overwrite a row, and now inserts one, so a full member would have refused the kill switch. Hence `Processor.withoutMemoryLimit`.

## The archiver

The grid's count of archived records cannot be the only checkpoint: a crash between the sync and the deletion would repeat lines. Reading the files' ends does not bound the search when a partition was down for days.
So a checkpoint holds each book's cursor and the file's length, and a restart truncates to it. After an accepted loss numbers recur, so records and cursors carry the loss epoch.

The heads are not copied, because that would send one more row to every process for each order. The archiver reads each book's head once a second instead. `explain` has no index for the same reason, and reads the whole book.

## A side effect

One update stored at most 24 records of an allowance, a bound for the longest ids in the most instruments. The new row would have made it 20. The owner now estimates the length, and stores about 55 ordinary ones.
