package io.stategrid.blackbox;

import static io.stategrid.blackbox.LogModel.KEY_COUNT;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.RowHandle;
import io.stategrid.ScanResult;
import io.stategrid.blackbox.Event.Field;
import io.stategrid.blackbox.Event.Method;
import io.stategrid.blackbox.Event.Type;
import io.stategrid.blackbox.LogModel.Head;
import io.stategrid.blackbox.LogModel.Item;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Reads and records the keys through each call of the API. It belongs to one thread. */
final class LogReader {
  private static final Head ABSENT_HEAD = new Head(0, 0, "");

  private record Answer(Head head, long mirrorCount, long windowIndex, long operationId) {}

  private record Series(Answer answer, Event event) {}

  /** The rows of one routing key. */
  private static final class KeyRows {
    final Row<Head> head = LogModel.HEADS.newRow().setKey(0);
    final Row<Head> mirror = LogModel.MIRRORS.newRow().setKey(0);
    final Row<Item> window = LogModel.WINDOW.newRow().setKey(0);
    final Row<?>[] all = {head, mirror, window};
    final Map<Method, Series> lastSeries = new HashMap<>();
    long windowIndex;
  }

  private final Grid grid;
  private final History history;
  private final List<KeyRows> rowsByKey = new ArrayList<>();
  private final List<RowHandle<Head>> handles = new ArrayList<>();
  private final long[] batchKeys = new long[3 * KEY_COUNT];
  private final Row<?>[] batchRows = new Row<?>[batchKeys.length];
  private final ReadStatus[] batchStatuses = new ReadStatus[batchKeys.length];

  LogReader(Grid grid, History history) {
    this.grid = grid;
    this.history = history;
    for (int key = 0; key < KEY_COUNT; key++) {
      rowsByKey.add(new KeyRows());
      handles.add(grid.newRowHandle(LogModel.HEADS, key, 0));
    }
    for (int index = 0; index < batchKeys.length; index++) {
      batchKeys[index] = index / 3;
      batchRows[index] = rowsByKey.get(index / 3).all[index % 3];
    }
  }

  void readAllKeys(Method method) {
    if (method != Method.BATCH) {
      for (int key = 0; key < KEY_COUNT; key++) {
        readKey(method, key);
      }
      return;
    }
    long startNs = System.nanoTime();
    var _ = grid.tryReadBatch(batchKeys, batchRows, batchStatuses, batchKeys.length);
    long endNs = System.nanoTime();
    for (int key = 0; key < KEY_COUNT; key++) {
      // If only some of a key's rows are stale, their accessors throw, which fails the run.
      if (isAnswered(batchStatuses[3 * key])) {
        recordRows(method, key, startNs, endNs);
      }
    }
  }

  /** Returns false if the read was refused. */
  boolean readKey(Method method, int key) {
    KeyRows rows = rowsByKey.get(key);
    long startNs = System.nanoTime();
    ReadStatus status =
        switch (method) {
          case SINGLE_ROW -> grid.tryRead(key, rows.head);
          case HANDLE -> handles.get(key).tryRead();
          case MULTI_ROW -> grid.tryRead(key, rows.all);
          case ASYNC -> grid.readAsync(key, rows.all).join();
          default -> grid.read(key, rows.all);
        };
    long endNs = System.nanoTime();
    if (!isAnswered(status)) {
      return false;
    }
    if (method == Method.SINGLE_ROW || method == Method.HANDLE) {
      Head head = getHead(method == Method.HANDLE ? handles.get(key) : rows.head);
      recordAnswer(method, key, startNs, endNs, new Answer(head, head.count(), 0, 0));
    } else {
      recordRows(method, key, startNs, endNs);
    }
    return true;
  }

  /** Records the scan as a read that has begun at {@code startNs}. */
  void scanKey(Method method, int key, long startNs) throws GridException {
    ScanResult scan = grid.scan(key, LogModel.HEADS, LogModel.WINDOW);
    long endNs = System.nanoTime();
    List<Head> heads = new ArrayList<>(List.of(ABSENT_HEAD));
    Map<Long, Long> window = new HashMap<>();
    scan.forEachRow(LogModel.HEADS, (_, row) -> heads.add(row.get()));
    scan.forEachRow(LogModel.WINDOW, (_, row) -> window.put(row.getLongKey(), row.get().value()));
    Head head = heads.getLast();
    long index = selectWindowIndex(head.count());
    recordAnswer(
        method,
        key,
        startNs,
        endNs,
        new Answer(head, head.count(), index, window.getOrDefault(index, 0L)));
  }

  private static boolean isAnswered(ReadStatus status) {
    return status == ReadStatus.PRESENT || status == ReadStatus.ABSENT;
  }

  private static Head getHead(Row<Head> row) {
    return row.exists() ? row.get() : ABSENT_HEAD;
  }

  /** Selects a row that has just been deleted, exists, or is about to be inserted. */
  private static long selectWindowIndex(long count) {
    return count + ThreadLocalRandom.current().nextInt(-LogChecker.WINDOW_SIZE - 1, 4);
  }

  private void recordRows(Method method, int key, long startNs, long endNs) {
    KeyRows rows = rowsByKey.get(key);
    long operationId = rows.window.exists() ? rows.window.get().value() : 0;
    Head head = getHead(rows.head);
    Answer answer = new Answer(head, getHead(rows.mirror).count(), rows.windowIndex, operationId);
    recordAnswer(method, key, startNs, endNs, answer);
    if (Math.abs(head.count() - rows.windowIndex) > LogChecker.WINDOW_SIZE + 1) {
      rows.windowIndex = selectWindowIndex(head.count());
      rows.window.setKey(rows.windowIndex);
    }
  }

  private void recordAnswer(Method method, int key, long startNs, long endNs, Answer answer) {
    Map<Method, Series> lastSeries = rowsByKey.get(key).lastSeries;
    Series series = lastSeries.get(method);
    if (series != null && series.answer.equals(answer)) {
      series
          .event
          .set(Field.START_NS, startNs)
          .set(Field.READ_COUNT, series.event.get(Field.READ_COUNT) + 1);
      return;
    }
    Event event =
        history
            .addEvent(Type.READ, method, key)
            .set(Field.COUNT, answer.head.count())
            .set(Field.HASH, answer.head.hash())
            .set(Field.MIRROR_COUNT, answer.mirrorCount)
            .set(Field.WINDOW_INDEX, answer.windowIndex)
            .set(Field.OPERATION_ID, answer.operationId)
            .set(Field.READ_COUNT, 1)
            .set(Field.START_NS, startNs)
            .set(Field.END_NS, endNs);
    lastSeries.put(method, new Series(answer, event));
  }
}
