package io.stategrid.testkit.simulation.seeded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.PartitionInfo;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedDisk;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts after a cold start with one incomplete log. */
class UnprovableLogCheckTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(1, (_, config) -> config.setDurability(Durability.PROCESS_CRASH));
  private final UnprovableLogCheck check = new UnprovableLogCheck(cluster);
  private SimulatedProcess damaged;

  @BeforeEach
  void restartWithIncompleteLog() {
    for (int i = 0; i < 3; i++) {
      cluster.addHost(1);
    }
    cluster.addListener(check);
    cluster.startAll();
    damaged = cluster.getProcesses().getLast();
    damaged.getHost().losePower();
    damaged.start();
    SimulatedDisk incompleteDisk = damaged.getDisk().copyWithMemory();
    cluster.awaitHealth();
    cluster.runFor(Duration.ofSeconds(1));
    assertNotNull(check.findViolation(Set.of(damaged)), "nothing is reported");

    cluster.getProcesses().forEach(SimulatedProcess::kill);
    damaged.replaceDisk(incompleteDisk);
    cluster.getProcesses().forEach(SimulatedProcess::start);
    assertNotNull(check.findViolation(Set.of(damaged)), "no coordinator");
    cluster.runFor(Duration.ofSeconds(3));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void allowsOnlyReportedUnavailabilityOfIncompleteLog() {
    assertNull(check.findViolation(Set.of(damaged)));
    assertNotNull(check.findViolation(Set.of()), "no incomplete replica");

    damaged.kill();
    cluster.runFor(Duration.ofSeconds(1));
    assertNotNull(check.findViolation(Set.of(damaged)), "an absent replica");
  }

  @Test
  void requiresThePrimaryItselfToRun() {
    PartitionInfo partition = findUnprovablePartition();
    SimulatedProcess primary = cluster.findProcess(partition.primaryMemberId());
    primary.kill();
    assertFalse(check.isAllowed(partition, Set.of(damaged)), "a stopped primary");
    primary.start();
    assertFalse(check.isAllowed(partition, Set.of(damaged)), "a restarted primary");
  }

  @Test
  void requiresEachBackupToRunPossiblyRestarted() {
    PartitionInfo partition = findUnprovablePartition();
    assertEquals(2, partition.backupMemberIds().size());
    for (long memberId : partition.backupMemberIds()) {
      SimulatedProcess backup = cluster.findProcess(memberId);
      backup.kill();
      assertFalse(check.isAllowed(partition, Set.of(damaged)), "a stopped backup");
      backup.start();
      assertTrue(check.isAllowed(partition, Set.of(damaged)), "a restarted backup");
    }
  }

  private PartitionInfo findUnprovablePartition() {
    PartitionInfo partition =
        damaged.getClusterStatus().partitions().stream()
            .filter(candidate -> !candidate.hasAllBackups())
            .findFirst()
            .orElseThrow();
    assertTrue(check.isAllowed(partition, Set.of(damaged)));
    return partition;
  }
}
