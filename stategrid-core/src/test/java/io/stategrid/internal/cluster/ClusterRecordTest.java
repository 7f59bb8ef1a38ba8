package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertFalse;

import io.stategrid.internal.catalog.Catalog;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ClusterRecordTest {
  @Test
  void laterStateOfRolledBackClusterIsNotFromUndoneRollbackAfterRecoveryOfVoters() {
    long version = 3_000_000;
    Lineage lineage = new Lineage(List.of(), 1, new Lineage.StateId(7, 20)).withTerm(9, version);
    ClusterState state =
        new ClusterState(version, 1, false, 1, List.of(), List.of(), Catalog.EMPTY, "h4", 0);
    ClusterRecord record = ClusterRecord.createFirst(1, state).withLineage(lineage, state);
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 7400);
    Member sender =
        new Member(
            1, 1, "h1", 1, true, 1, address, 0, Ownership.OWNER, List.of(), MemberState.UP, 0);

    assertFalse(
        record.hasUndoneRollbackOf(
            new Heartbeat(
                sender,
                1,
                1,
                1,
                version + 1,
                lineage.getHead(),
                0,
                0,
                0,
                0,
                List.of(),
                null,
                null)));
  }
}
