package io.stategrid.acceptance.client;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import io.stategrid.Value;
import io.stategrid.acceptance.history.Event.Kind;
import io.stategrid.acceptance.history.Rules;
import io.stategrid.acceptance.history.WindowRules;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Advances the windows of {@link WindowRules}, and scans their whole table. */
final class WindowLoad {
  /** The head row has only the count, and the other rows only the payload. */
  @SuppressWarnings("ArrayRecordComponent") // The grid encodes the array; nothing compares it.
  record WindowRow(long updateCount, byte[] payload) {}

  static final Table<WindowRow> WINDOWS = Table.of("windows", WindowRow.class);
  static final Processor<Ledger.Id, Ledger.Id> ADVANCE =
      Processor.of("advance", 1, Ledger.Id.class, Ledger.Id.class, WindowLoad::advanceWindow);

  private static final long HEAD_ROW_KEY = -1;

  private final Grid grid;
  private final Recorder recorder;
  private final RandomGenerator random;

  /** The highest update count of each window that this thread has seen. */
  private final long[] minimumCounts = new long[WindowRules.WINDOW_COUNT];

  WindowLoad(Grid grid, Recorder recorder, RandomGenerator random) {
    this.grid = grid;
    this.recorder = recorder;
    this.random = random;
  }

  void runStep(boolean hasCopy) {
    int draw = random.nextInt(128);
    if (draw < 4 * WindowRules.WINDOW_COUNT) {
      int key = draw % WindowRules.WINDOW_COUNT;
      UpdateResult<Ledger.Id> result = grid.update(ADVANCE, key, new Ledger.Id(0));
      if (result.outcome() == Outcome.APPLIED) {
        minimumCounts[key] = Math.max(minimumCounts[key], result.getValueOrThrow().value());
      }
    } else if (draw == 127 && hasCopy) {
      scanWindows();
    }
  }

  private static void advanceWindow(
      ProcessorContext context, Value<Ledger.Id> arguments, Value<Ledger.Id> result) {
    Row<WindowRow> head = context.getRow(WINDOWS, HEAD_ROW_KEY);
    long index = head.get().updateCount();
    head.set(new WindowRow(index + 1, new byte[0]));
    result.set(new Ledger.Id(index + 1));
    for (long rowKey : WindowRules.getRowKeys(index, index + 1).toArray()) {
      byte[] payload = WindowRules.createPayload(context.getRoutingKey(), rowKey);
      context.getRow(WINDOWS, rowKey).set(new WindowRow(0, payload));
    }
    long oldestIndex = index - WindowRules.LIFETIME_UPDATE_COUNT;
    WindowRules.getRowKeys(oldestIndex, oldestIndex + 1)
        .forEach(rowKey -> context.getRow(WINDOWS, rowKey).delete());
  }

  private void scanWindows() {
    long startNs = System.nanoTime();
    long[] counts = new long[WindowRules.WINDOW_COUNT];
    long[] fingerprints = new long[WindowRules.WINDOW_COUNT];
    try {
      grid.scanTable(
          WINDOWS,
          (key, row) -> {
            long rowKey = row.getLongKey();
            if (rowKey == HEAD_ROW_KEY) {
              counts[(int) key] = row.get().updateCount();
            } else {
              boolean isIntact =
                  Arrays.equals(row.get().payload(), WindowRules.createPayload(key, rowKey));
              fingerprints[(int) key] += isIntact ? Rules.computeHash(key, rowKey) : 1;
            }
          });
    } catch (GridException _) {
      return; // The documented refusal of a copy that is not fresh.
    }
    for (int key = 0; key < counts.length; key++) {
      recorder.recordEvent(
          Kind.WINDOW_SCAN, key, 0, startNs, counts[key], minimumCounts[key], fingerprints[key], 0);
      minimumCounts[key] = Math.max(minimumCounts[key], counts[key]);
    }
  }
}
