package io.stategrid.internal.copy;

import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.store.RowData;
import java.util.Arrays;

/** Reads the rows of many routing keys. Each routing key has its own proof (I9). Thread-safe. */
public final class BatchReader {
  private final LocalReader reader;

  public BatchReader(LocalReader reader) {
    this.reader = reader;
  }

  /**
   * Reads the first {@code rowCount} rows, and returns how many are STALE. Adjacent rows with the
   * same routing key are read at one time.
   */
  public int readBatch(long[] routingKeys, Row<?>[] rows, ReadStatus[] statuses, int rowCount) {
    int staleCount = 0;
    for (int startIndex = 0, endIndex = 0; startIndex < rowCount; startIndex = endIndex) {
      long routingKey = routingKeys[startIndex];
      while (endIndex < rowCount && routingKeys[endIndex] == routingKey) {
        endIndex++;
      }
      ReadStatus status =
          endIndex == startIndex + 1
              ? reader.read(routingKey, rows[startIndex])
              : reader.read(routingKey, Arrays.copyOfRange(rows, startIndex, endIndex));
      boolean isStale = status == ReadStatus.STALE;
      for (int index = startIndex; index < endIndex; index++) {
        RowData row = ((RowBuffer<?>) rows[index]).getData();
        statuses[index] =
            isStale ? ReadStatus.STALE : row.isPresent() ? ReadStatus.PRESENT : ReadStatus.ABSENT;
      }
      staleCount += isStale ? endIndex - startIndex : 0;
    }
    return staleCount;
  }
}
