package io.stategrid.internal.node;

import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.catalog.DeclarationGate;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.stream.LocalReader;
import io.stategrid.internal.stream.StaleReason;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * The application's reads of the local copy: a {@link LocalReader} behind the guards. Thread-safe.
 */
public final class LocalReads {
  private final DeclarationGate declarations;
  private final LocalReader localReader;
  private final LongAdder[] staleReadCounts =
      Stream.generate(LongAdder::new).limit(StaleReason.values().length).toArray(LongAdder[]::new);

  LocalReads(DeclarationGate declarations, LocalReader localReader) {
    this.declarations = declarations;
    this.localReader = localReader;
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

  /** Counts a status that the application receives from {@code tryRead}, and returns it. */
  ReadStatus countIfStale(long routingKey, ReadStatus status) {
    if (status == ReadStatus.STALE) {
      staleReadCounts[localReader.findStaleReason(routingKey).ordinal()].increment();
    }
    return status;
  }

  void collectCounters(ObjLongConsumer<String> consumer) {
    long totalCount = 0;
    for (StaleReason reason : StaleReason.values()) {
      long count = staleReadCounts[reason.ordinal()].sum();
      consumer.accept(reason.getCounterName(), count);
      totalCount += count;
    }
    consumer.accept("reads_stale", totalCount);
  }
}
