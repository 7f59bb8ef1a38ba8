package io.stategrid.acceptance.client;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.ReadResult;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.ScanResult;
import io.stategrid.VersionToken;
import io.stategrid.acceptance.client.Ledger.Cell;
import io.stategrid.acceptance.history.Event.Kind;
import io.stategrid.acceptance.history.Rules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One thread's reads, through every read call of the API. A refused read leaves no event. */
final class ReadLoad {
  static final String REGISTER_ROW_KEY = "value";
  private static final int HOT_ACCOUNT_COUNT = 3;
  private static final int PROBE_ROUND_COUNT = 50;

  private final Grid grid;
  private final Recorder recorder;
  private final RandomGenerator random;

  /** Reused, so that a value left over from an earlier read would be noticed. */
  private final List<Row<Cell>> cellRows =
      IntStream.range(0, Rules.ROW_COUNT).mapToObj(Ledger::newCellRow).toList();

  ReadLoad(Grid grid, Recorder recorder, RandomGenerator random) {
    this.grid = grid;
    this.recorder = recorder;
    this.random = random;
  }

  static int chooseKey(RandomGenerator random) {
    return random.nextInt(random.nextBoolean() ? HOT_ACCOUNT_COUNT : Rules.KEY_COUNT);
  }

  void readKey(int key) {
    if (key >= Rules.ACCOUNT_COUNT) {
      readRegister(key);
    } else if (random.nextBoolean()) {
      readAccount(key, chooseRowMask(), 0, rows -> grid.read(key, rows));
    } else {
      readAccount(key, chooseRowMask(), 0, rows -> grid.readAsync(key, rows).join());
    }
  }

  /** Reads all rows of {@code key}, and returns whether the grid answered. */
  boolean readWholeKey(int key) {
    return key >= Rules.ACCOUNT_COUNT
        ? readRegister(key)
        : readAccount(key, Rules.ALL_ROWS, 0, rows -> grid.read(key, rows));
  }

  void tryReadKey(int key) {
    if (key < Rules.ACCOUNT_COUNT) {
      readAccount(
          key,
          chooseRowMask(),
          0,
          rows -> rows.length == 1 ? grid.tryRead(key, rows[0]) : grid.tryRead(key, rows));
    }
  }

  /** Waits for the version of another process's update, and then reads. */
  void readAfterToken(int key) {
    long version = recorder.status().getTokenVersion(key);
    String token = new VersionToken(key, version).toString();
    if (key < Rules.ACCOUNT_COUNT && grid.awaitVersion(VersionToken.parse(token))) {
      readAccount(key, Rules.ALL_ROWS, version, rows -> grid.read(key, rows));
    }
  }

  /**
   * Reads the hot accounts just over 1 ms after other processes' acknowledgements, where a stale
   * copy shows. Only a read that lacks one of them is recorded, for the checker to judge.
   */
  void probeStaleness() {
    long[] versions = new long[HOT_ACCOUNT_COUNT];
    for (int round = 0; round < PROBE_ROUND_COUNT; round++) {
      Arrays.setAll(versions, recorder.status()::getTokenVersion);
      LockSupport.parkNanos(1_000_000);
      for (int key = 0; key < HOT_ACCOUNT_COUNT; key++) {
        Row<Cell> head = cellRows.getFirst();
        long startNs = System.nanoTime();
        if (isAnswer(grid.tryRead(key, head)) && head.getVersion() < versions[key]) {
          AccountView view = new AccountView();
          view.addRow(head);
          recordRead(key, startNs, view, 1, 0);
        }
      }
    }
  }

  void scanAccount(int key) {
    long startNs = System.nanoTime();
    ScanResult result;
    try {
      result =
          random.nextBoolean()
              ? grid.scan(key, Ledger.CELLS)
              : grid.scanPartition(grid.getPartitionId(key), Ledger.REGISTERS, Ledger.CELLS);
    } catch (GridException _) {
      return; // The documented refusal of a copy that is not fresh.
    }
    AccountView view = new AccountView();
    result.forEachRow(
        Ledger.CELLS,
        (routingKey, row) -> {
          if (routingKey == key) {
            view.addRow(row);
          }
        });
    recordRead(key, startNs, view, Rules.ALL_ROWS, 0);
  }

  private int chooseRowMask() {
    return switch (random.nextInt(3)) {
      case 0 -> 1 << random.nextInt(Rules.ROW_COUNT);
      case 1 -> random.nextInt(1, Rules.ALL_ROWS);
      default -> Rules.ALL_ROWS;
    };
  }

  private boolean readAccount(
      int key, int rowMask, long tokenVersion, Function<Row<?>[], ReadStatus> read) {
    List<Row<Cell>> rows = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < Rules.ROW_COUNT; rowIndex++) {
      if ((rowMask >> rowIndex & 1) != 0) {
        rows.add(cellRows.get(rowIndex));
      }
    }
    Row<?>[] array = rows.toArray(Row<?>[]::new);
    long startNs = System.nanoTime();
    ReadStatus status = read.apply(array);
    if (!isAnswer(status)) {
      if (rows.stream().anyMatch(ReadLoad::hasContent)) {
        recorder.recordError("a row of key=" + key + " has content after status=" + status, null);
      }
      return false;
    }
    if ((status == ReadStatus.PRESENT) != rows.stream().anyMatch(Row::exists)) {
      recorder.recordError("status=" + status + " contradicts the rows of key=" + key, null);
    }
    AccountView view = new AccountView();
    rows.forEach(view::addRow);
    recordRead(key, startNs, view, rowMask, tokenVersion);
    return true;
  }

  private void recordRead(int key, long startNs, AccountView view, int rowMask, long version) {
    long sequence = view.getSequence(rowMask);
    recorder.recordEvent(
        Kind.READ, key, 0, startNs, sequence, version, view.getFingerprint(rowMask), rowMask);
  }

  private boolean readRegister(int key) {
    long startNs = System.nanoTime();
    ReadResult<Ledger.Id> result = grid.get(Ledger.REGISTERS, key, REGISTER_ROW_KEY);
    if (!isAnswer(result.status())) {
      return false;
    }
    long value = result.status() == ReadStatus.PRESENT ? result.getValueOrThrow().value() : 0;
    recorder.recordEvent(Kind.REGISTER_READ, key, value, startNs, 0, result.version(), 0, 0);
    return true;
  }

  private static boolean hasContent(Row<?> row) {
    try {
      var _ = row.exists();
      return true;
    } catch (IllegalStateException _) {
      return false;
    }
  }

  static boolean isAnswer(ReadStatus status) {
    return status == ReadStatus.PRESENT || status == ReadStatus.ABSENT;
  }
}
