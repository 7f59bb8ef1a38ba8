package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.cluster.Assignment.LogPosition;
import io.stategrid.internal.cluster.ControlChannel.EncodedMessage;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.cluster.FakeCluster.Node;
import io.stategrid.internal.cluster.FakeTransport.Datagram;
import io.stategrid.internal.consensus.Ballot;
import io.stategrid.internal.consensus.Proposal;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

final class ControlFormatTest {
  @Test
  void largeRecordSurvivesFragmentationAndPacketLoss() {
    ClusterRecord record = createRecord(100_000);
    Proposal proposal =
        new Proposal(
            new Ballot(2, record.state().version()), List.of(), List.of(), record.encode());
    assertTrue(proposal.value().length > 4_000_000);
    FakeCluster network = new FakeCluster(1, 1, 1);
    network.lossRate = 0.2;
    InetSocketAddress target = FakeCluster.createAddress(2);
    ControlChannel sender =
        new ControlChannel(new FakeTransport(network, 1, FakeCluster.createAddress(1), 1));
    ControlChannel receiver = new ControlChannel(new FakeTransport(network, 2, target, 2));
    EncodedMessage message = sender.encode(MessageType.STATE, proposal::write);

    List<Proposal> received = new ArrayList<>();
    for (int round = 0; round < 1_000 && received.isEmpty(); round++) {
      sender.send(target, message);
      receiver.pollReplies(MessageType.STATE, reply -> received.add(Proposal.read(reply.body())));
      sender.pollReplies(MessageType.STATE, _ -> {});
    }

    assertEquals(record, ClusterRecord.decode(received.getFirst()));
  }

  @Test
  void recordOfThousandMembersFitsOneMessage() {
    int length = createRecord(1_000).encode().length;
    assertTrue(length < 55_000, "length=" + length);
  }

  @Test
  void truncatedMessagesChangeNothing() {
    FakeCluster cluster = new FakeCluster(1, 3, 1);
    List<Datagram> datagrams = recordTraffic(cluster);
    ClusterState state = cluster.getState();
    for (Datagram datagram : datagrams) {
      int length = cluster.random.nextInt(datagram.bytes().capacity());
      cluster.processes.forEach(process -> process.agent.onMessage(1, datagram.bytes(), 0, length));
    }
    cluster.waitUntilStable();

    assertEquals(state, cluster.getState());
    Map<String, Long> counters = new HashMap<>();
    cluster.getCoordinator().agent.collectCounters(counters::put);
    assertTrue(counters.get("cluster_malformed_messages") > datagrams.size() / 2);
  }

  /** A well-formed forgery can change the state: authentication is the transport's job. */
  @Test
  void mutatedMessagesNeverThrow() {
    for (int seed = 0; seed < Integer.getInteger("cluster.seeds", 10); seed++) {
      FakeCluster cluster = new FakeCluster(seed, 3, 1);
      List<Datagram> datagrams = recordTraffic(cluster);
      Node receiver = cluster.processes.get(seed % 3);
      cluster.hasForgedStates = true;
      for (int i = 0; i < 5_000; i++) {
        DirectBuffer original = datagrams.get(cluster.random.nextInt(datagrams.size())).bytes();
        byte[] bytes = Arrays.copyOf(original.byteArray(), original.capacity());
        bytes[cluster.random.nextInt(bytes.length)] = (byte) cluster.random.nextInt();
        receiver.agent.onMessage(1, new UnsafeBuffer(bytes), 0, bytes.length);
        receiver.agent.doWork(cluster.getTimeNs() + i * 100_000L);
      }
      assertEquals(receiver.memberId, receiver.agent.getStatus().localMemberId());
    }
  }

  private static List<Datagram> recordTraffic(FakeCluster cluster) {
    List<Datagram> datagrams = new ArrayList<>();
    cluster.datagramListener = datagrams::add;
    cluster.startAll();
    cluster.datagramListener = _ -> {};
    return datagrams;
  }

  private static ClusterRecord createRecord(int memberCount) {
    SplittableRandom random = new SplittableRandom(memberCount);
    List<Member> members = new ArrayList<>();
    for (int i = 0; i < memberCount; i++) {
      MemberState state = MemberState.values()[i % 3];
      members.add(
          new Member(
              random.nextLong(),
              random.nextLong(),
              "host-" + i / 4,
              Long.MIN_VALUE + i / 4,
              i % 8 < 4,
              random.nextLong(),
              FakeCluster.createAddress(i % 60_000),
              i,
              Ownership.values()[i % 3],
              IntStream.range(-5, 45 + i % 2).map(id -> id << 24).boxed().toList(),
              state,
              i % 5 == 0 ? -i : 0));
    }
    List<Assignment> assignments = new ArrayList<>(List.of(Assignment.UNASSIGNED));
    for (int i = 1; i < 128; i++) {
      ReplicaSet active = ReplicaSet.create(i, members.subList(i, i + 3), 1, false);
      ReplicaSet proposed = new ReplicaSet(i + 1, new ReplicaId(-i, i), active.backups(), 1, true);
      assignments.add(
          new Assignment(
              active,
              List.of(proposed),
              List.of(active.primary()),
              i % 8 == 0 ? null : new LogPosition(i, 1L << 40),
              i % 16 == 0));
    }
    return new ClusterRecord(
        -5,
        List.of(new FormerCluster(-7, List.of(8L), List.of(FakeCluster.createAddress(9)))),
        new ClusterState(
            77, 1, true, memberCount, members, assignments, Catalog.EMPTY, "a member", 99),
        true,
        3,
        List.of(new SlowHost("host-1", Symptom.LINK_DELAY, 50, true)),
        new Lineage(List.of(), 2, null).withTerm(-3, 70));
  }
}
