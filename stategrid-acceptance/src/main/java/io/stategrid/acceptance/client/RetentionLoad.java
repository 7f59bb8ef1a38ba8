package io.stategrid.acceptance.client;

import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.Table;
import io.stategrid.acceptance.history.Event.Kind;
import io.stategrid.acceptance.history.Rules;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Rewrites rows with a retention so rarely that some expire, and reads them at all ages. */
final class RetentionLoad {
  static final Table<Ledger.Id> RETAINED =
      Table.ofReplicasOnly("retained", Ledger.Id.class, Rules.RETENTION);

  private final Grid grid;
  private final Recorder recorder;
  private final RandomGenerator random;

  /** The start of the last applied put, by routing key. The row key is the client id. */
  private final Map<Integer, Long> writeTimesNs = new HashMap<>();

  /** The end of that put. A later put with an unknown outcome removes it. */
  private final Map<Integer, Long> writeEndTimesNs = new HashMap<>();

  RetentionLoad(Grid grid, Recorder recorder, RandomGenerator random) {
    this.grid = grid;
    this.recorder = recorder;
    this.random = random;
  }

  void runStep() {
    int key = random.nextInt(Rules.KEY_COUNT);
    Long writeTimeNs = writeTimesNs.get(key);
    if (random.nextInt(12) == 0) {
      long startNs = System.nanoTime();
      Outcome outcome = grid.put(RETAINED, key, recorder.clientId(), new Ledger.Id(0)).outcome();
      if (outcome == Outcome.APPLIED) {
        writeTimesNs.put(key, startNs);
        writeEndTimesNs.put(key, System.nanoTime());
      } else if (outcome == Outcome.UNKNOWN) {
        writeEndTimesNs.remove(key);
      }
    } else if (writeTimeNs != null) {
      long nowNs = System.nanoTime();
      long minAgeNs = nowNs - writeEndTimesNs.getOrDefault(key, nowNs);
      ReadStatus status = grid.get(RETAINED, key, recorder.clientId()).status();
      if (ReadLoad.isAnswer(status)) {
        long rowCount = status == ReadStatus.PRESENT ? 1 : 0;
        recorder.recordEvent(Kind.RETAINED_READ, key, 0, writeTimeNs, minAgeNs, 0, 0, rowCount);
      }
    }
  }
}
