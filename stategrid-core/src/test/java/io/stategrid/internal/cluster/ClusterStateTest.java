package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.consensus.ReplicatedRegister;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ClusterStateTest {
  @Test
  @ExpectedToFail(
      value = "K61: epochs and caller ids have 32 bits, and each recovery skips 2^21 versions",
      withExceptions = ArithmeticException.class)
  void assignsIdsAfter1024RecoveriesOfTheVoters() {
    long version = 1024L * 2 * ReplicatedRegister.MAX_LOST_VERSION_COUNT;
    ClusterState state =
        new ClusterState(version, 1, false, 1, List.of(), List.of(), Catalog.EMPTY);
    assertTrue(state.skipLostIds(1) > 1);
  }
}
