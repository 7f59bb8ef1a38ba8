package io.stategrid.internal.node;

import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.catalog.DeclarationGate;
import io.stategrid.internal.copy.BatchReader;
import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.copy.StaleReason;
import io.stategrid.internal.jit.OutOfLine;
import io.stategrid.internal.schema.RowBuffer;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * The application's reads of the local copy: a {@link LocalReader} behind the guards. Thread-safe.
 */
public final class LocalReads {
  private final DeclarationGate declarations;
  private final LocalReader localReader;
  private final BatchReader batchReader;
  private final LongAdder[] staleReadCounts =
      Stream.generate(LongAdder::new).limit(StaleReason.values().length).toArray(LongAdder[]::new);

  LocalReads(DeclarationGate declarations, LocalReader localReader) {
    this.declarations = declarations;
    this.localReader = localReader;
    batchReader = new BatchReader(localReader);
  }

  public ReadStatus tryRead(long routingKey, Row<?> row) {
    GuardedThread.checkCallingThread();
    declarations.requireDeclared(row);
    RowBuffer<?> target = (RowBuffer<?>) row;
    ReadStatus status = ReadStatus.STALE;
    target.beginReadInto();
    try {
      status = localReader.read(routingKey, row);
    } finally {
      target.endReadInto(status);
    }
    return status;
  }

  public ReadStatus tryRead(long routingKey, Row<?>[] rows) {
    GuardedThread.checkCallingThread();
    declarations.requireDeclared(rows);
    ReadStatus status = ReadStatus.STALE;
    RowBuffer.beginReadInto(rows);
    try {
      status = localReader.read(routingKey, rows);
    } finally {
      RowBuffer.endReadInto(rows, rows.length, status);
    }
    return status;
  }

  /** Implements {@link io.stategrid.Grid#tryReadBatch}. */
  public int tryReadBatch(long[] routingKeys, Row<?>[] rows, ReadStatus[] statuses, int rowCount) {
    GuardedThread.checkCallingThread();
    if (rowCount < 0
        || rowCount > Math.min(routingKeys.length, Math.min(rows.length, statuses.length))) {
      throw new IllegalArgumentException(
          "rowCount=%d must be between 0 and the least of routingKeys.length=%d, rows.length=%d and statuses.length=%d"
              .formatted(rowCount, routingKeys.length, rows.length, statuses.length));
    }
    for (int index = 0; index < rowCount; index++) {
      declarations.requireDeclared(rows[index]);
    }
    RowBuffer.beginBatchRead(rows, rowCount);
    int staleCount;
    try {
      staleCount = batchReader.readBatch(routingKeys, rows, statuses, rowCount);
    } catch (RuntimeException | Error exception) {
      RowBuffer.endReadInto(rows, rowCount, ReadStatus.STALE);
      throw exception;
    }
    RowBuffer.endBatchRead(rows, rowCount, statuses);
    for (int index = 0; staleCount > 0 && index < rowCount; index++) {
      if (index == 0 || routingKeys[index] != routingKeys[index - 1]) {
        countIfStale(routingKeys[index], statuses[index]);
      }
    }
    return staleCount;
  }

  /** Counts a status that the application receives from {@code tryRead}, and returns it. */
  ReadStatus countIfStale(long routingKey, ReadStatus status) {
    if (status == ReadStatus.STALE) {
      countStaleRead(routingKey);
    }
    return status;
  }

  @OutOfLine
  private void countStaleRead(long routingKey) {
    staleReadCounts[localReader.findStaleReason(routingKey).ordinal()].increment();
  }

  void collectCounters(ObjLongConsumer<String> consumer) {
    long totalCount = 0;
    for (StaleReason reason : StaleReason.values()) {
      long count = staleReadCounts[reason.ordinal()].sum();
      consumer.accept(reason.getCounterName(), count);
      totalCount += count;
    }
    consumer.accept("reads_stale", totalCount);
    consumer.accept("reads_attempted", localReader.getAttemptCount());
  }
}
