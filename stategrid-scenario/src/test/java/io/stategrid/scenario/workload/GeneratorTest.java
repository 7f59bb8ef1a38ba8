package io.stategrid.scenario.workload;

import static io.stategrid.scenario.definition.TestScenarios.SECOND_NS;
import static io.stategrid.scenario.definition.TestScenarios.createWithPhases;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.history.ReadKind;
import io.stategrid.scenario.history.UpdateKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GeneratorTest {
  /** Each of the 8 processes gets 50,000 updates. */
  private static final String LOAD = "duration: 10s, updates_per_second: 40000";

  private record Drawn(
      long scheduledNs, UpdateKind kind, int book, int position, long argument, long executionId) {}

  @Test
  void processesTogetherOfferEachPhasesRate() {
    Scenario scenario =
        createWithPhases(
            "{duration: 2s, updates_per_second: 1000, process_skew: 1}, {duration: 1s},"
                + " {duration: 1s, updates_per_second: 8000}");
    assertEquals(2000, countUpdates(scenario, 2 * SECOND_NS).sum(), 8);
    assertEquals(2000, countUpdates(scenario, 3 * SECOND_NS).sum(), 8);
    assertEquals(10_000, countUpdates(scenario, 9 * SECOND_NS).sum(), 16);
    int[] counts = countUpdates(scenario, 2 * SECOND_NS).sorted().toArray();
    assertEquals(8, (double) counts[7] / counts[0], 0.2);
  }

  @Test
  void burstPutsEachPeriodsUpdatesInItsDuty() {
    Scenario scenario = createWithPhases("{" + LOAD + ", burst: {period: 100ms, duty: 0.2}}");
    List<Drawn> updates = drawUpdates(scenario, 0, 0);
    ArrivalSchedule schedule = ArrivalSchedule.createForUpdates(scenario, 0);

    assertEquals(50_000, updates.size());
    for (int ordinal = 0; ordinal < updates.size(); ordinal++) {
      long scheduledNs = updates.get(ordinal).scheduledNs();
      assertTrue(scheduledNs % 100_000_000 < 20_000_000);
      assertEquals(ordinal + 1, schedule.countArrivals(scheduledNs + 2));
    }
  }

  @Test
  void hotKeysTakeTheirRatesAndTheMixDividesTheRest() {
    Scenario scenario =
        createWithPhases(
            "{"
                + LOAD
                + ", update_mix: {mark: 0.5, reserve: 0.5},"
                + " hot_keys: [{updates_per_second: 8000}, {updates_per_second: 4000}]}");
    DataSet dataSet = new DataSet(scenario);
    List<Drawn> updates = drawUpdates(scenario, 0, 0);

    assertShare(0.35, updates, update -> update.kind() == UpdateKind.MARK);
    assertShare(0.35, updates, update -> update.kind() == UpdateKind.RESERVE);
    assertShare(0.2, updates, u -> isFill(u) && u.position() == dataSet.getHotPosition(0));
    assertShare(0.1, updates, u -> isFill(u) && u.position() == dataSet.getHotPosition(1));
  }

  @Test
  void tickMarksOneInstrumentInSeveralBooksAndKeepsTheRate() {
    Scenario scenario = createWithPhases("{" + LOAD + ", mark_fanout: 4}");
    DataSet dataSet = new DataSet(scenario);
    List<Drawn> updates = drawUpdates(scenario, 0, 0);

    assertEquals(50_000, updates.size(), 4);
    assertShare(0.7, updates, update -> update.kind() == UpdateKind.MARK);
    for (List<Drawn> tick :
        updates.stream()
            .filter(update -> update.kind() == UpdateKind.MARK)
            .collect(groupingBy(Drawn::scheduledNs))
            .values()) {
      assertEquals(4, tick.stream().map(Drawn::book).distinct().count());
      assertEquals(
          1, tick.stream().map(mark -> dataSet.getInstrument(mark.position())).distinct().count());
    }
  }

  @Test
  void duplicateFillsRepeatTheirOriginal() {
    List<Drawn> fills =
        drawUpdates(
            createWithPhases("{" + LOAD + ", update_mix: {fill: 1}, duplicate_fills: 0.25}"), 0, 0);
    var fillsById = fills.stream().collect(groupingBy(Drawn::executionId)).values();

    assertShare(0.25, List.copyOf(fillsById), copies -> copies.size() == 2);
    for (List<Drawn> copies : fillsById) {
      assertEquals(copies.getFirst().position(), copies.getLast().position());
      assertEquals(copies.getFirst().argument(), copies.getLast().argument());
    }
  }

  @Test
  void sendsNoDuplicateFillAfterLongPhaseWithoutFills() {
    String fills =
        "{duration: 1s, updates_per_second: 8, update_mix: {fill: 1}, duplicate_fills: 1}";
    List<Drawn> updates =
        drawUpdates(createWithPhases(fills + ", {duration: 100s}, " + fills), 0, 0);

    assertEquals(2, updates.size());
    assertEquals(2, updates.stream().map(Drawn::executionId).distinct().count());
  }

  @Test
  void executionIdsDifferAcrossProcessesAndRestarts() {
    Scenario scenario = createWithPhases("{" + LOAD + ", update_mix: {fill: 1}}");
    List<Drawn> restarted = drawUpdates(scenario, 0, 4 * SECOND_NS);
    List<Long> ids =
        Stream.of(drawUpdates(scenario, 0, 0), drawUpdates(scenario, 1, 0), restarted)
            .flatMap(List::stream)
            .map(Drawn::executionId)
            .toList();

    assertEquals(30_000, restarted.size());
    assertEquals(ids.size(), ids.stream().distinct().count());
  }

  @Test
  void grantedReservationsAreReleased() {
    List<Drawn> updates =
        drawUpdates(createWithPhases("{" + LOAD + ", update_mix: {reserve: 1}}"), 0, 0);
    long[] heldAmounts = new long[20];
    for (Drawn update : updates) {
      heldAmounts[update.book()] += update.argument();
      assertTrue(heldAmounts[update.book()] >= 0);
    }
    assertShare(0.5, updates, update -> update.argument() < 0);
  }

  @Test
  void updatesDependOnlyOnScenarioAndProcess() {
    Scenario scenario = createWithPhases("{" + LOAD + ", update_skew: 0.99}");
    assertEquals(drawUpdates(scenario, 3, 0), drawUpdates(scenario, 3, 0));
    assertNotEquals(drawUpdates(scenario, 3, 0), drawUpdates(scenario, 4, 0));
  }

  @Test
  void readsFollowTheHotKeyShareAndTheMix() {
    Scenario scenario =
        createWithPhases(
            "{duration: 1s, read_mix: {limit: 3, book_snapshot: 1}, hot_keys: [{read_share:"
                + " 0.2}]}");
    DataSet dataSet = new DataSet(scenario);
    ReadGenerator generator = new ReadGenerator(scenario, dataSet, 0, 0, 0);
    generator.advanceTo(0);
    List<ReadKind> kinds = new ArrayList<>();
    for (int index = 0; index < 50_000; index++) {
      kinds.add(generator.drawRead());
      if (kinds.getLast() == ReadKind.POSITION) {
        assertEquals(dataSet.getHotPosition(0), generator.getPosition());
      }
    }
    assertShare(0.2, kinds, kind -> kind == ReadKind.POSITION);
    assertShare(0.6, kinds, kind -> kind == ReadKind.LIMIT);
  }

  @Test
  void drawingAheadKeepsTheSequenceAndEndsWithThePhase() {
    Scenario scenario =
        createWithPhases(
            "{duration: 1s, read_mix: {position: 1, limit: 1}, hot_keys: [{read_share: 0.2}]},"
                + " {duration: 1s, read_mix: {book_snapshot: 1}, hot_keys: []}");
    DataSet dataSet = new DataSet(scenario);
    ReadGenerator expected = new ReadGenerator(scenario, dataSet, 0, 0, 0);
    DrawnReads reads = new DrawnReads(new ReadGenerator(scenario, dataSet, 0, 0, 0), dataSet);
    expected.advanceTo(0);
    for (int readCount = 1; readCount <= 256; readCount++) {
      reads.advanceTo(readCount);
      reads.takeBlock(readCount);
      for (int index = 0; index < readCount; index++) {
        assertEquals(expected.drawRead().ordinal(), reads.getKindIndex(index));
        assertEquals(expected.getHotKeyIndex(), reads.getHotKeyIndex(index));
        assertEquals(expected.getPosition(), reads.getPosition(index));
        assertEquals(dataSet.getBook(expected.getPosition()), reads.getBook(index));
        assertEquals(dataSet.getInstrument(expected.getPosition()), reads.getInstrument(index));
      }
    }

    reads.advanceTo(scenario.getPhaseStartNs(1));
    reads.takeBlock(1);
    assertEquals(ReadKind.BOOK_SNAPSHOT.ordinal(), reads.getKindIndex(0));
  }

  private static boolean isFill(Drawn update) {
    return update.kind() == UpdateKind.FILL;
  }

  private static <T> void assertShare(double expected, List<T> items, Predicate<T> predicate) {
    assertEquals(expected, (double) items.stream().filter(predicate).count() / items.size(), 0.01);
  }

  private static IntStream countUpdates(Scenario scenario, long timeNs) {
    return IntStream.range(0, 8)
        .map(
            index -> (int) ArrivalSchedule.createForUpdates(scenario, index).countArrivals(timeNs));
  }

  /** Draws all updates of a process, and grants every reservation. */
  private static List<Drawn> drawUpdates(Scenario scenario, int processIndex, long startNs) {
    UpdateGenerator generator =
        new UpdateGenerator(scenario, new DataSet(scenario), processIndex, startNs);
    long arrivalCount = generator.getSchedule().countArrivals(scenario.getDurationNs());
    List<Drawn> updates = new ArrayList<>();
    Update update = new Update();
    while (generator.drawUpdate(arrivalCount, update)) {
      updates.add(
          new Drawn(
              generator.getScheduledNs(),
              update.getKind(),
              update.getBook(),
              update.getPosition(),
              update.getArgument(),
              update.getExecutionId()));
      if (update.getKind() == UpdateKind.RESERVE && update.getArgument() > 0) {
        generator.addHeldReservation(update.getBook(), update.getArgument());
      }
    }
    return updates;
  }
}
