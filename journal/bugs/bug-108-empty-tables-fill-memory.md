# Bug 108: a member with no rows stays at `max_row_memory`

- **Found by:** independent model-run testing of the limits.
- **Symptom:** with 1,024 partitions and 300 tables that had been filled and emptied, every insert was `REJECTED`, and the problem said that rows took 278 KiB.
- **Cause:** an empty segment kept eight slots, about 2 KiB for each table, partition and store. The limit counted those, and the message did not.
- **Fix:** an empty segment is replaced by one without slots, which leaves 64 bytes for an empty table. Free slots that count towards
  the limit also count for the warning at 80%, and the message names them.
- **Not done:** merging segments. An empty one takes 40 bytes, against 64 KiB when it was split, and scans rely on stable ranges.
- **Cost:** a table that alternates between zero rows and one allocates a segment each time.
- **Test:** `ReplicaRowsTest.emptyTableKeepsNoSlots`.
