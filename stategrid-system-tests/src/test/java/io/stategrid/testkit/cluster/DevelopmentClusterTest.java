package io.stategrid.testkit.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.Outcome;
import io.stategrid.Table;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DevelopmentClusterTest {
  record Limit(long used) {}

  private static final Table<Limit> LIMITS = Table.of("limits", Limit.class);

  @Test
  void singleHostRestartsByItself(@TempDir Path directory) {
    try (TestCluster cluster =
        TestCluster.start(directory, 1, config -> config.addTable(LIMITS).setRequiredBackups(0))) {
      assertEquals(
          Outcome.APPLIED, cluster.getMember(0).put(LIMITS, 1, 1, new Limit(70)).outcome());
      cluster.crash(0);
      cluster.restartStoppedMembers();

      assertEquals(new Limit(70), cluster.getMember(0).get(LIMITS, 1, 1).getValueOrThrow());
    }
  }
}
