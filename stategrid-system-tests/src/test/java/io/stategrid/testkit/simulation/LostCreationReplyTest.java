package io.stategrid.testkit.simulation;

import static io.stategrid.testkit.simulation.CounterCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.internal.cluster.CreationStatus;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The replies of the seed that creates the cluster do not reach {@code init} for a while. */
final class LostCreationReplyTest {
  @Test
  void initReportsTheClusterThatItHasCreated() {
    try (SimulatedCluster cluster = new SimulatedCluster(1, (_, _) -> {})) {
      cluster.disableAutomaticCreation();
      IntStream.range(0, 3).forEach(_ -> cluster.addHost(1));
      List<SimulatedProcess> seeds = cluster.getProcesses();
      seeds.forEach(SimulatedProcess::start);
      SimulatedNetwork.Rule loss =
          cluster
              .getNetwork()
              .dropPackets(packet ->
                  packet.source().equals(seeds.getFirst()) && !seeds.contains(packet.target()));
      cluster.getScheduler().schedule(Duration.ofSeconds(6).toNanos(), loss::remove);
      try (SimulatedInit init = new SimulatedInit(cluster)) {
        cluster.runUntil(() -> init.pollStatus().isFinal(), TIMEOUT);
        assertEquals(CreationStatus.Kind.CREATED, init.pollStatus().kind());
      }
    }
  }
}
