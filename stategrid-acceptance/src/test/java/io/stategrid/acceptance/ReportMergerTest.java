package io.stategrid.acceptance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.Outcome;
import io.stategrid.acceptance.checker.MachineReport;
import io.stategrid.acceptance.checker.ReadBounds;
import io.stategrid.acceptance.checker.ReportMerger;
import io.stategrid.acceptance.history.Event;
import io.stategrid.acceptance.history.Event.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two hosts alternately update one account, and the other reads the old state as late as allowed.
 * The second host's clock is a day behind, and 900 ppm fast.
 */
class ReportMergerTest {
  private static final int UPDATE_COUNT = 2000;
  private static final long INTERVAL_US = 10_000;
  private static final long LATENCY_US = 500;

  private final List<List<Event>> histories = List.of(new ArrayList<>(), new ArrayList<>());

  private ReadBounds bounds = ReadBounds.DEFAULT;

  @BeforeEach
  void createHistories() {
    for (int sequence = 1; sequence <= UPDATE_COUNT; sequence++) {
      addEvent(sequence % 2, Kind.COMPLETE, sequence, sequence * INTERVAL_US - LATENCY_US);
      addEvent(1 - sequence % 2, Kind.READ, sequence - 1, sequence * INTERVAL_US + 1000);
    }
  }

  @Test
  void acceptsClocksWithOffsetAndDrift() {
    assertResult(true);
  }

  @Test
  void reportsStaleReadOnEitherHost() {
    for (int hostIndex = 0; hostIndex < 2; hostIndex++) {
      int missedSequence = 1001 - hostIndex;
      addEvent(hostIndex, Kind.READ, missedSequence - 1, missedSequence * INTERVAL_US + 3000);
      assertResult(false);
      histories.get(hostIndex).removeLast();
    }
  }

  @Test
  void reportsReadThatLacksEarlierReadOfOtherHostBeyondMaxReadLead() {
    // Host 0 reads update 1000 while it is in flight. Host 1 lacks it 3 ms later.
    histories.get(0).removeIf(event -> event.kind() == Kind.COMPLETE && event.sequence() == 1000);
    addEvent(0, Kind.READ, 1000, 1000 * INTERVAL_US - 2500);
    assertResult(false);
    bounds = ReadBounds.parseSettings(List.of("max_read_lead=1ms"));
    assertResult(false);
    bounds = ReadBounds.parseSettings(List.of("max_read_lead=2ms"));
    assertResult(true);
  }

  @Test
  void reportsUpdateThatIsOrderedBeforeAnAcknowledgedOne() {
    histories.get(0).removeIf(event -> event.kind() == Kind.COMPLETE && event.sequence() == 1000);
    addEvent(0, Kind.COMPLETE, 1000, 1001 * INTERVAL_US + 2000);
    assertResult(false);
  }

  @Test
  void reportsDifferentFinalOrders() {
    addEvent(0, Kind.JOURNAL, 1, 0);
    assertResult(false);
  }

  @Test
  void reportsHostWithoutCalls() {
    histories.get(1).clear();
    assertResult(false);
  }

  @Test
  void reportsMissingOrFailedHost() {
    assertFalse(new ReportMerger(List.of(createReport(0, true))).hasPassed());
    assertFalse(
        new ReportMerger(List.of(createReport(0, true), createReport(1, false))).hasPassed());
  }

  @Test
  void readsTheReportThatItWrote(@TempDir Path directory) throws IOException {
    MachineReport expected = createReport(1, true);
    expected.writeReport(directory.resolve("report"));
    assertEquals(expected, MachineReport.readReport(directory.resolve("report")));
  }

  private void assertResult(boolean expected) {
    ReportMerger merger =
        new ReportMerger(
            IntStream.range(0, 2).mapToObj(index -> createReport(index, true)).toList());
    assertEquals(expected, merger.hasPassed(), merger::toString);
  }

  private MachineReport createReport(int hostIndex, boolean hasPassed) {
    return MachineReport.summarizeHistory(
        "seed=1", hostIndex, 2, hasPassed, List.of("note"), histories.get(hostIndex), bounds);
  }

  private void addEvent(int hostIndex, Kind kind, long sequence, long startUs) {
    long startNs = readClockNs(hostIndex, startUs);
    long endNs = readClockNs(hostIndex, startUs + LATENCY_US);
    long outcome = Outcome.APPLIED.ordinal();
    histories
        .get(hostIndex)
        .add(new Event(kind, hostIndex, 0, sequence, startNs, endNs, sequence, 0, 0, outcome));
  }

  private static long readClockNs(int hostIndex, long trueTimeUs) {
    return hostIndex == 0 ? trueTimeUs * 1000 : trueTimeUs * 10_009 / 10 - 86_400_000_000_000L;
  }
}
