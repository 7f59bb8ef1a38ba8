package io.stategrid.scenario.workload;

import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import org.agrona.collections.LongArrayQueue;

/**
 * The synthetic ticks of one process: turns its arrivals into marks, fills and reservations, in
 * scheduled order and without allocating.
 *
 * <p>Every update uses up one arrival, so rates and shares hold with any option. A tick that marks
 * n books emits them at one scheduled time, and the next n - 1 arrivals for marks emit nothing. A
 * duplicate fill takes the next arrival for a fill, and a release takes one for a reservation.
 */
public final class UpdateGenerator {
  private static final long SEED_SALT = 6;
  private static final int MARK_INDEX = 0;
  private static final int FILL_INDEX = 1;
  private static final int RESERVE_INDEX = 2;
  private static final int MAX_FILL_QUANTITY = 100;
  private static final int MAX_RESERVE_AMOUNT = (int) DataSet.BOOK_LIMIT / 3;
  private static final int MAX_HELD_RESERVATIONS = 8192;
  private static final int HELD_RESERVATIONS_PER_BOOK = 4;

  /** Execution ids are {@code processIndex + 1} above a counter of this many bits. */
  private static final int EXECUTION_COUNTER_BITS = 46;

  /** A restarted process counts from its start time in these units, which exceeds all used ids. */
  private static final long NS_PER_EXECUTION_ID = 32;

  /** A duplicate that gets no arrival within this time is omitted: its id could have expired. */
  private static final long MAX_DUPLICATE_DELAY_NS = 30_000_000_000L;

  private final Scenario scenario;
  private final DataSet dataSet;
  private final ArrivalSchedule schedule;
  private final FastRandom random;
  private final PositionChooser positions;
  private final OperationMix[] mixes;

  /** Granted reservations, oldest first, each as {@code book << 32 | amount}. */
  private final LongArrayQueue heldReservations = new LongArrayQueue(MAX_HELD_RESERVATIONS, -1);

  private final int maxHeldCount;
  private final Update duplicateFill = new Update();

  /** The scheduled time from which {@link #duplicateFill} is no longer sent. */
  private long duplicateDeadlineNs = Long.MIN_VALUE;

  private long nextExecutionId;
  private long nextOrdinal;
  private long scheduledNs;
  private Phase phase;

  private int tickInstrument;
  private long tickPrice;
  private int tickNextBook;
  private int tickBooksLeft;
  private int tickMarksLeft;
  private int prepaidMarkCount;

  /** Creates the generator of a process that begins its load at {@code startNs}. */
  public UpdateGenerator(Scenario scenario, DataSet dataSet, int processIndex, long startNs) {
    this.scenario = scenario;
    this.dataSet = dataSet;
    schedule = ArrivalSchedule.createForUpdates(scenario, processIndex);
    random = new FastRandom(scenario.seed(), SEED_SALT, processIndex, startNs);
    positions = new PositionChooser(scenario, Phase::updateSkew);
    mixes = scenario.phases().stream().map(UpdateGenerator::createMix).toArray(OperationMix[]::new);
    maxHeldCount =
        Math.clamp(
            (long) HELD_RESERVATIONS_PER_BOOK
                * dataSet.getBookCount()
                / scenario.topology().getProcessCount(),
            2,
            MAX_HELD_RESERVATIONS - 1);
    nextExecutionId =
        ((processIndex + 1L) << EXECUTION_COUNTER_BITS) + startNs / NS_PER_EXECUTION_ID;
    nextOrdinal = schedule.countArrivals(startNs);
    phase = scenario.phases().getFirst();
  }

  /** Takes over the execution ids and the reservations of a generator that ran before this one. */
  public void continueFrom(UpdateGenerator previous) {
    nextExecutionId = Math.max(nextExecutionId, previous.nextExecutionId);
    heldReservations.addAll(previous.heldReservations);
  }

  public ArrivalSchedule getSchedule() {
    return schedule;
  }

  /** Returns the scheduled time of the last drawn update. */
  public long getScheduledNs() {
    return scheduledNs;
  }

  /** Returns the phase of the last drawn update. */
  public Phase getPhase() {
    return phase;
  }

  /** Draws the next update among the first {@code arrivalCount} arrivals; false if none is left. */
  public boolean drawUpdate(long arrivalCount, Update update) {
    if (continueTick(update)) {
      prepaidMarkCount++;
      return true;
    }
    while (nextOrdinal < arrivalCount) {
      scheduledNs = schedule.getTimeNs(nextOrdinal++);
      int phaseIndex = positions.advanceTo(scheduledNs);
      phase = scenario.phases().get(phaseIndex);
      int index = mixes[phaseIndex].chooseIndex(random.nextDouble());
      if (index == MARK_INDEX && prepaidMarkCount > 0) {
        prepaidMarkCount--;
        continue;
      }
      switch (index) {
        case MARK_INDEX -> drawMark(update);
        case FILL_INDEX -> drawFill(positions.choosePosition(random.nextLong()), false, update);
        case RESERVE_INDEX -> drawReserve(update);
        default ->
            drawFill(dataSet.getHotPosition(index - OperationMix.OPERATION_COUNT), true, update);
      }
      return true;
    }
    return false;
  }

  /** Notes a granted reservation, which a later update releases. */
  public void addHeldReservation(int book, long amount) {
    heldReservations.offerLong((long) book << Integer.SIZE | amount);
  }

  private void drawMark(Update update) {
    int position = positions.choosePosition(random.nextLong());
    int book = dataSet.getBook(position);
    tickPrice = DataSet.MIN_PRICE + random.nextInt(DataSet.PRICE_RANGE);
    tickInstrument = dataSet.getInstrument(book, position);
    tickNextBook = book + 1;
    tickBooksLeft = dataSet.getBookCount() - 1;
    tickMarksLeft = phase.markFanout() - 1;
    update.setMark(book, position, tickPrice);
  }

  /** Marks the current tick's instrument in the next book that holds it. */
  private boolean continueTick(Update update) {
    while (tickMarksLeft > 0 && tickBooksLeft > 0) {
      int book = tickNextBook == dataSet.getBookCount() ? 0 : tickNextBook;
      tickNextBook = book + 1;
      tickBooksLeft--;
      int position = dataSet.findPosition(book, tickInstrument);
      if (position >= 0) {
        tickMarksLeft--;
        update.setMark(book, position, tickPrice);
        return true;
      }
    }
    return false;
  }

  private void drawFill(int position, boolean isHotKey, Update update) {
    if (scheduledNs < duplicateDeadlineNs) {
      duplicateDeadlineNs = Long.MIN_VALUE;
      update.copyFrom(duplicateFill);
      return;
    }
    int size = 1 + random.nextInt(MAX_FILL_QUANTITY);
    update.setFill(
        dataSet.getBook(position),
        position,
        random.nextBoolean() ? size : -size,
        nextExecutionId++,
        isHotKey);
    if (random.nextDouble() < phase.duplicateFills()) {
      duplicateDeadlineNs = scheduledNs + MAX_DUPLICATE_DELAY_NS;
      duplicateFill.copyFrom(update);
    }
  }

  /** Releases more often the more it holds, so that it settles at half of the maximum or less. */
  private void drawReserve(Update update) {
    if (random.nextInt(maxHeldCount) < heldReservations.size()) {
      long reservation = heldReservations.pollLong();
      update.setReserve((int) (reservation >>> Integer.SIZE), -(int) reservation);
    } else {
      int book = dataSet.getBook(positions.choosePosition(random.nextLong()));
      update.setReserve(book, 1 + random.nextInt(MAX_RESERVE_AMOUNT));
    }
  }

  private static OperationMix createMix(Phase phase) {
    Phase.UpdateMix shares = phase.updateMix();
    return new OperationMix(
        new double[] {shares.mark(), shares.fill(), shares.reserve()},
        phase.hotKeys().stream()
            .mapToDouble(key -> key.updatesPerSecond() / Math.max(1e-9, phase.updatesPerSecond()))
            .toArray());
  }
}
