package io.stategrid.scenario.workload;

import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.history.ReadKind;
import java.util.List;

/** Draws the kind and the key of one process's reads, without allocating. */
public final class ReadGenerator {
  private static final long SEED_SALT = 5;
  private static final ReadKind[] KINDS = {
    ReadKind.POSITION, ReadKind.LIMIT, ReadKind.BOOK_SNAPSHOT
  };

  private final DataSet dataSet;
  private final FastRandom random;
  private final PositionChooser positions;
  private final OperationMix[] mixes;
  private final List<Phase> phases;
  private OperationMix mix;
  private int position;
  private int hotKeyIndex;
  private Phase phase;

  /** Creates the generator of a thread that begins its load at {@code startNs}. */
  public ReadGenerator(
      Scenario scenario, DataSet dataSet, int processIndex, int threadIndex, long startNs) {
    this.dataSet = dataSet;
    random = new FastRandom(scenario.seed(), SEED_SALT, processIndex, threadIndex, startNs);
    positions = new PositionChooser(scenario, Phase::readSkew);
    phases = scenario.phases();
    phase = phases.getFirst();
    mixes = scenario.phases().stream().map(ReadGenerator::createMix).toArray(OperationMix[]::new);
    mix = mixes[0];
  }

  /**
   * Selects the distribution that holds at a scheduled time, which must not decrease. Returns
   * whether it may have changed.
   */
  public boolean advanceTo(long timeNs) {
    boolean hasEnded = timeNs >= positions.getValidUntilNs();
    int phaseIndex = positions.advanceTo(timeNs);
    mix = mixes[phaseIndex];
    phase = phases.get(phaseIndex);
    return hasEnded;
  }

  public Phase getPhase() {
    return phase;
  }

  /** Draws a read and returns its kind; {@link #getPosition} then gives its key. */
  public ReadKind drawRead() {
    int index = mix.chooseIndex(random.nextDouble());
    hotKeyIndex = index - OperationMix.OPERATION_COUNT;
    if (hotKeyIndex >= 0) {
      position = dataSet.getHotPosition(hotKeyIndex);
      return ReadKind.POSITION;
    }
    position = positions.choosePosition(random.nextLong());
    return KINDS[index];
  }

  /** Returns the position of the last drawn read; a limit read uses that position's book. */
  public int getPosition() {
    return position;
  }

  /** Returns the last drawn read's index in {@code hot_keys}, or a negative number. */
  public int getHotKeyIndex() {
    return hotKeyIndex;
  }

  private static OperationMix createMix(Phase phase) {
    Phase.ReadMix shares = phase.readMix();
    return new OperationMix(
        new double[] {shares.position(), shares.limit(), shares.bookSnapshot()},
        phase.hotKeys().stream().mapToDouble(Phase.HotKey::readShare).toArray());
  }
}
