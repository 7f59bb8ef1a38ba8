# K53: an owner can exceed `max_row_memory`

- **Found by:** the manual, which states it. It was read, not run.
- **Symptom:** an owner that takes over a failed host's replicas, or restarts with a lower limit, holds more than its limit.
- **Why it breaks no promise:** the promise is that an owner exceeds its limit rather than lose a row. The alternatives are to drop
  acknowledged rows, or to leave partitions without a backup. Growth stops meanwhile, so the excess is bounded by the rows that exist.
  The excess that needed no such choice was [bug 106](bug-106-reload-rejects-inserts.md) and [bug 107](bug-107-restart-loads-expired-rows.md).
- **Test:** `RowMemoryTest.restartsWithEveryRowUnderLowerLimit`.
