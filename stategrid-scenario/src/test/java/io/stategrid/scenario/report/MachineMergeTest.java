package io.stategrid.scenario.report;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.scenario.history.CheckOptions;
import io.stategrid.scenario.history.ClockMapping;
import io.stategrid.scenario.history.HistoryRecorder;
import io.stategrid.scenario.history.InitialState;
import io.stategrid.scenario.history.MemoryHistory;
import io.stategrid.scenario.history.UpdateKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineMergeTest {
  private static final long CLOCK_STEP_NS = 9 * Timeline.SECOND_NS;
  private static final int BOOK_COUNT = 20;
  private static final InitialState STATE = new OnePositionPerBook();

  private final Path directory;
  private CheckOptions options = CheckOptions.DEFAULT;

  MachineMergeTest(@TempDir Path directory) {
    this.directory = directory;
  }

  @Test
  void mergesMetricsAndFaultsOnOneClock() {
    List<Path> files = List.of(writeOutput(1, 3, 10), writeOutput(0, 3, 10));
    MachineMerge merge = MachineMerge.merge(files, STATE);
    assertEquals("scenario", MachineOutput.readScenarioText(files));
    assertEquals(20, merge.checkResult().coverage().updateCount());
    assertEquals(300_000, merge.checkResult().clockErrorNs());
    assertEquals(2 * 300, merge.metrics().getInterval(2).getCount(Count.ACKNOWLEDGED_UPDATES));
    assertEquals(
        List.of(new FaultOccurrence("split", "random", "host", 5, 9, List.of(0, 1), 20)),
        merge.description().faults());
    assertEquals(
        List.of(new Outage(0, 7, true, 5, 8), new Outage(1, 7, true, 5, 8)),
        merge.metrics().getOutages());
  }

  @Test
  void treatsDamagedOutputAsMissingMachine() throws IOException {
    Path damaged = writeOutput(0, 3, 10);
    byte[] bytes = Files.readAllBytes(damaged);
    Files.write(damaged, Arrays.copyOf(bytes, bytes.length - 1));
    MachineMerge merge = MachineMerge.merge(List.of(damaged, writeOutput(1, 3, 10)), STATE);
    assertEquals(10, merge.checkResult().coverage().updateCount());
    assertTrue(merge.checkResult().describe().contains("hosts [0] have no output"));
    assertThrows(IllegalArgumentException.class, () -> MachineMerge.merge(List.of(damaged), STATE));
  }

  @Test
  void treatsUpdatesOfMachineThatLostAHistoryAsUnknown() {
    Path intact = writeOutput(0, 3, 10);
    options = options.withMissingCallers();
    MachineMerge merge = MachineMerge.merge(List.of(intact, writeOutput(1, 3, 10)), STATE);
    assertEquals(20, merge.checkResult().coverage().updateCount());
    assertTrue(merge.checkResult().describe().contains("hosts [1] have no output or lost"));
  }

  @Test
  void rejectsTwoOutputsOfOneHost() {
    Path file = writeOutput(0, 3, 10);
    assertThrows(
        IllegalArgumentException.class, () -> MachineMerge.merge(List.of(file, file), STATE));
  }

  @Test
  void keepsOutputOfLongRunUnderOneMegabyteWithExactTotals() throws IOException {
    Path file = writeOutput(0, 600, 59_000);
    assertTrue(Files.size(file) < 1_000_000, "size=" + Files.size(file));
    MachineMerge merge = MachineMerge.merge(List.of(file), STATE);
    long sampleCount = 0;
    for (int i = 0; i < 600; i++) {
      sampleCount += merge.metrics().getInterval(i).getUpdateHistogram().getTotalCount();
    }
    assertEquals(600 * 300, sampleCount);
    assertEquals(59_000, merge.checkResult().coverage().updateCount());
  }

  private Path writeOutput(int hostIndex, int durationSeconds, int updateCount) {
    long startNs = hostIndex * CLOCK_STEP_NS;
    SplittableRandom random = new SplittableRandom(hostIndex);
    MemoryHistory history = new MemoryHistory(STATE);
    HistoryRecorder recorder = history.openRecorder(hostIndex, () -> random.nextLong(1L << 50));
    for (int i = 0; i < updateCount; i++) {
      int book = i % BOOK_COUNT;
      recorder.beginUpdate(UpdateKind.FILL, book, book, random.nextLong(), random.nextLong());
    }
    RunMetrics metrics = new RunMetrics();
    for (int second = 0; second < durationSeconds; second++) {
      Measurements interval = metrics.getInterval(second);
      for (int i = 0; i < 300; i++) {
        interval.addCount(Count.ACKNOWLEDGED_UPDATES, 1);
        interval.recordLatency(Latency.OTHER_UPDATE, (long) Math.exp(random.nextDouble(25)), 1);
      }
    }
    metrics.addOutage(new Outage(hostIndex, 7, true, startNs + 5, startNs + 8));
    Timeline.Phase phase = new Timeline.Phase(durationSeconds * Timeline.SECOND_NS, false);
    FaultOccurrence fault =
        new FaultOccurrence(
            "split", "random", "host", startNs + 5, startNs + 9, List.of(hostIndex), startNs + 20);
    Path file = directory.resolve("host-" + hostIndex);
    MachineOutput.write(
        file,
        hostIndex,
        2,
        new RunDescription(
            "name",
            "scenario",
            new WorkerSetup(false, List.of(), List.of()),
            new Timeline(startNs, List.of(phase)),
            List.of(fault)),
        STATE,
        history.getHistories(),
        metrics,
        new ClockMeasurement(List.of(new ClockMapping(0, -startNs, 0, 300_000)), 500_000),
        options);
    return file;
  }

  private static final class OnePositionPerBook implements InitialState {
    @Override
    public int getBookCount() {
      return BOOK_COUNT;
    }

    @Override
    public int getFirstPosition(int book) {
      return book;
    }

    @Override
    public long getQuantity(int position) {
      return 0;
    }

    @Override
    public long getMarkPrice(int position) {
      return 1;
    }

    @Override
    public long getLimit(int book) {
      return 1;
    }
  }
}
