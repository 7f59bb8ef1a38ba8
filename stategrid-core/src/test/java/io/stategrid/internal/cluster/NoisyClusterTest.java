package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.cluster.FakeCluster.Node;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replays the steal time of 60 virtual machines under the firm's load. Each line of {@code
 * steal-time.txt} is one host, and each digit its share of 2 s, in steps of 5%.
 */
final class NoisyClusterTest {
  private static final int HOST_COUNT = 60;
  private static final int SAMPLE_MS = 2_000;

  private record Change(int sampleIndex, int oldHostIndex) {}

  private final FakeCluster cluster = new FakeCluster(1, HOST_COUNT, 1);
  private final List<String> traces = readTraces();
  private final List<Change> changes = new ArrayList<>();
  private int sampleIndex;

  NoisyClusterTest() throws IOException {
    cluster.commonSettings = builder -> builder.setPartitionCount(HOST_COUNT);
    cluster.startAll();
  }

  @Test
  void onlyHostsThatAreStarvedForSecondsLosePrimaries() {
    replayTraces(traces.getFirst().length(), this::getTracePercent);

    assertFalse(changes.isEmpty());
    assertTrue(changes.size() <= HOST_COUNT / 2, changes::toString);
    for (Change change : changes) {
      String recentTrace =
          traces
              .get(change.oldHostIndex())
              .substring(Math.max(0, change.sampleIndex() - 9), change.sampleIndex() + 1);
      assertTrue(recentTrace.chars().filter(digit -> digit > '5').count() >= 3, change::toString);
    }
  }

  @Test
  void starvedHostsLoseTheirPrimariesWithinSecondsAndGetNoneBack() {
    List<Node> starved = IntStream.of(0, 1, 20, 21, 40).mapToObj(cluster::getPrimary).toList();
    ToIntFunction<Node> percent =
        process -> starved.contains(process) ? 30 : getTracePercent(process);

    replayTraces(3, percent);
    while (sampleIndex < 60) {
      assertEquals(0, starved.stream().mapToLong(cluster::countPrimaries).sum());
      replayTraces(1, percent);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 15, 40})
  void equalShortageOfCpuTimeMovesNothing(int meanPercent) {
    replayTraces(30, _ -> cluster.random.nextInt(2 * meanPercent));

    assertEquals(List.of(), changes);
  }

  /** The values are those that moved 14 primaries in 80 s on such machines. */
  @Test
  void singleSlowSavesMoveOnePrimaryButASlowDiskIsStillFound() {
    int[] spikesMs = {165, 163, 150, 151, 165, 160, 150, 179, 155, 172, 162, 187, 163, 162};
    for (int index = 0; index < spikesMs.length; index++) {
      Node process = cluster.getPrimary(3 * index);
      process.saveSpikeMs = spikesMs[index];
      replayTraces(1, _ -> 0);
      process.saveSpikeMs = 0;
      replayTraces(1, _ -> 0);
    }
    assertEquals(1, changes.size());

    Node slow = cluster.getPrimary(50);
    slow.hasLateSaves = true;
    cluster.waitUntil(() -> cluster.countPrimaries(slow) == 0, 100);
    Node lasting = cluster.getPrimary(55);
    lasting.saveSpikeMs = 160;
    cluster.waitUntil(() -> cluster.countPrimaries(lasting) == 0, 3_500);
  }

  private void replayTraces(int sampleCount, ToIntFunction<Node> percent) {
    for (int endIndex = sampleIndex + sampleCount; sampleIndex < endIndex; sampleIndex++) {
      cluster.processes.forEach(process -> process.stallPercent = percent.applyAsInt(process));
      for (int elapsedMs = 0; elapsedMs < SAMPLE_MS; elapsedMs += 100) {
        List<Node> previous = listPrimaries();
        cluster.runFor(100);
        List<Node> current = listPrimaries();
        for (int partitionId = 0; partitionId < HOST_COUNT; partitionId++) {
          if (!previous.get(partitionId).equals(current.get(partitionId))) {
            changes.add(new Change(sampleIndex, previous.get(partitionId).hostIndex));
          }
        }
      }
    }
  }

  /** In such runs, a host's stale reads began near 30% of steal time, and reached half at 40%. */
  private int getTracePercent(Node process) {
    int stealPercent = 5 * (traces.get(process.hostIndex).charAt(sampleIndex) - '0');
    return Math.max(0, 3 * (stealPercent - 25));
  }

  private List<Node> listPrimaries() {
    return IntStream.range(0, HOST_COUNT).mapToObj(cluster::getPrimary).toList();
  }

  private static List<String> readTraces() throws IOException {
    try (var reader =
        new BufferedReader(
            new InputStreamReader(
                NoisyClusterTest.class.getResourceAsStream("steal-time.txt"),
                StandardCharsets.UTF_8))) {
      return reader.readAllLines();
    }
  }
}
