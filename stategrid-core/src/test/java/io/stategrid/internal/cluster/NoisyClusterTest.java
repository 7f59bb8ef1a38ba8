package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.cluster.FakeCluster.Node;
import io.stategrid.internal.transport.LinkQuality;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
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

  /** All virtual machines started their processes and loaded the rows in this time. */
  private static final int STARTUP_SAMPLE_COUNT = 24;

  private final FakeCluster cluster = new FakeCluster(1, HOST_COUNT, 1);
  private final List<String> traces = readTraces();
  private int sampleIndex;

  NoisyClusterTest() throws IOException {
    cluster.commonSettings = builder -> builder.setPartitionCount(HOST_COUNT);
    cluster.startAll();
  }

  @Test
  void stealTimeMovesAtMostTwoPrimariesAMinute() {
    int startupCount = replayTraces(STARTUP_SAMPLE_COUNT, _ -> 0);
    int changeCount = replayTraces(64, _ -> 0);

    System.out.printf("primary changes: startupCount=%d changeCount=%d%n", startupCount, changeCount);
    assertTrue(changeCount <= 4, "changeCount=" + changeCount + " in 128 s");
  }

  @Test
  void starvedHostsLoseTheirPrimariesWithinSecondsAndGetNoneBack() {
    List<Node> starved = IntStream.of(0, 1, 20, 21, 40).mapToObj(cluster::getPrimary).toList();
    ToIntFunction<Node> extraPercent = process -> starved.contains(process) ? 30 : 0;

    replayTraces(3, extraPercent);
    while (sampleIndex < 60) {
      assertEquals(0, starved.stream().mapToLong(cluster::countPrimaries).sum());
      replayTraces(1, extraPercent);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 40})
  void equalShortageOfCpuTimeMovesNothing(int stallPercent) {
    assertEquals(0, replayTraces(30, _ -> stallPercent));
  }

  /** Returns the number of primary changes. */
  private int replayTraces(int sampleCount, ToIntFunction<Node> extraPercent) {
    int changeCount = 0;
    for (int endIndex = sampleIndex + sampleCount; sampleIndex < endIndex; sampleIndex++) {
      for (Node process : cluster.processes) {
        int stealPercent = 5 * (traces.get(process.hostIndex).charAt(sampleIndex) - '0');
        int stallPercent = convertToStallPercent(stealPercent) + extraPercent.applyAsInt(process);
        process.transport.linkQuality = new LinkQuality(0, 0, stallPercent, List.of());
      }
      for (int elapsedMs = 0; elapsedMs < SAMPLE_MS; elapsedMs += 100) {
        List<Node> previous = listPrimaries();
        cluster.runFor(100);
        List<Node> current = listPrimaries();
        for (int partitionId = 0; partitionId < HOST_COUNT; partitionId++) {
          changeCount += previous.get(partitionId).equals(current.get(partitionId)) ? 0 : 1;
        }
      }
    }
    return changeCount;
  }

  /** In that run, hosts with 30 to 45% of steal time reported stalls of 6 to 34%. */
  private static int convertToStallPercent(int stealPercent) {
    return stealPercent * stealPercent / 80;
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
