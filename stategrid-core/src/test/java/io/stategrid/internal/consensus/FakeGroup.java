package io.stategrid.internal.consensus;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * Registers on a simulated network. Each value extends its predecessor by one byte, so the safety
 * check is that committed values form one chain of prefixes, and that a term has one leader.
 */
final class FakeGroup {
  static final long MILLISECOND_NS = 1_000_000;

  @SuppressWarnings("ArrayRecordComponent") // Deliveries are never compared for equality.
  private record Delivery(long timeNs, long order, int receiverIndex, byte[] bytes) {}

  /** One data directory and the process that currently runs on it, if any. */
  final class Node implements ReplicatedRegister.Listener {
    final int index;
    Voter voter;
    ReplicatedRegister register;
    FakeDisk disk;
    byte[] savedValue;
    long activeNs;
    long pauseEndNs;

    Node(int index) {
      this.index = index;
    }

    void start() {
      voter =
          new Voter(
              index + 1,
              ++lastMemberId,
              new InetSocketAddress(InetAddress.getLoopbackAddress(), index));
      disk = new FakeDisk(savedValue, () -> nowNs, () -> random.nextLong(minSyncNs, maxSyncNs + 1));
      register = new ReplicatedRegister(voter, isSoleVoterTrusted, random.split(), disk, this);
      activeNs = 0;
      pauseEndNs = 0;
    }

    void crash() {
      if (register != null) {
        savedValue = disk.getSyncedValue();
        register = null;
      }
    }

    boolean isScheduled() {
      return register != null && nowNs >= pauseEndNs;
    }

    @Override
    public void send(InetSocketAddress address, ConsensusMessage message) {
      int receiverIndex = address.getPort();
      if (isCut[index][receiverIndex] || random.nextDouble() < lossRate) {
        return;
      }
      WireWriter writer = new WireWriter();
      message.write(writer);
      do {
        long delayNs = random.nextDouble() < lateRate ? random.nextLong(400 * MILLISECOND_NS) : 0;
        deliveries.add(
            new Delivery(
                nowNs + latencyNs + delayNs, ++messageCount, receiverIndex, writer.toByteArray()));
      } while (random.nextDouble() < lossRate);
    }

    @Override
    public void onCommitted(Proposal proposal) {
      checkCommit(proposal);
    }
  }

  final List<Node> nodes = new ArrayList<>();
  final SplittableRandom random;
  final boolean[][] isCut;
  final TreeMap<Long, Proposal> commits = new TreeMap<>();
  long nowNs;
  long latencyNs = 200_000;
  long minSyncNs = 300_000;
  long maxSyncNs = 2 * MILLISECOND_NS;
  double lossRate;
  double lateRate;
  boolean isSoleVoterTrusted;
  private final Map<Long, Long> leaderIdsByTerm = new HashMap<>();
  private final PriorityQueue<Delivery> deliveries =
      new PriorityQueue<>(
          Comparator.comparingLong(Delivery::timeNs).thenComparingLong(Delivery::order));
  private long lastMemberId;
  private long messageCount;

  /** Starts {@code nodeCount} nodes, of which the first {@code voterCount} vote. */
  FakeGroup(long seed, int nodeCount, int voterCount) {
    random = new SplittableRandom(seed);
    isCut = new boolean[nodeCount][nodeCount];
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(new Node(index));
      nodes.getLast().start();
    }
    ReplicatedRegister creator = nodes.getFirst().register;
    creator.acceptCreationRecord(
        new Proposal(Ballot.NONE, getVoters(nodes.subList(0, 1)), List.of(), new byte[0]));
    creator.openGroup();
    assertTrue(commitValue(getVoters(nodes.subList(0, voterCount)), 1_000));
    runFor(100);
  }

  static List<Voter> getVoters(List<Node> members) {
    return members.stream().map(node -> node.voter).toList();
  }

  int getTermCount() {
    return leaderIdsByTerm.size();
  }

  /** Returns a running leader that has no outstanding proposal, or null. */
  Node findReadyLeader() {
    return nodes.stream()
        .filter(node -> node.isScheduled() && node.register.canPropose())
        .findFirst()
        .orElse(null);
  }

  /** Makes {@code leader} propose its value plus one byte; null {@code voters} keeps them. */
  void proposeValue(Node leader, List<Voter> voters) {
    Proposal accepted = leader.register.getAccepted();
    byte[] value = Arrays.copyOf(accepted.value(), accepted.value().length + 1);
    value[value.length - 1] = (byte) random.nextInt();
    leader.register.propose(value, voters == null ? accepted.voters() : voters);
  }

  /** Returns whether a new value commits within {@code timeoutMs}. */
  boolean commitValue(List<Voter> voters, int timeoutMs) {
    int length = commits.isEmpty() ? 0 : commits.lastEntry().getValue().value().length;
    return runUntil(
        () -> {
          Proposal last = commits.isEmpty() ? Proposal.NONE : commits.lastEntry().getValue();
          if (last.value().length > length
              && !last.isJoint()
              && (voters == null || voters.equals(last.voters()))) {
            return true;
          }
          Node leader = findReadyLeader();
          if (leader != null) {
            proposeValue(leader, voters);
          }
          return false;
        },
        timeoutMs);
  }

  void setIsolated(Node node, boolean isIsolated) {
    for (Node other : nodes) {
      isCut[node.index][other.index] = isIsolated;
      isCut[other.index][node.index] = isIsolated;
    }
  }

  void runFor(int durationMs) {
    runUntil(() -> false, durationMs);
  }

  boolean runUntil(BooleanSupplier condition, int timeoutMs) {
    for (int elapsedMs = 0; elapsedMs < timeoutMs; elapsedMs++) {
      if (condition.getAsBoolean()) {
        return true;
      }
      runMillisecond();
    }
    return false;
  }

  void runMillisecond() {
    long endNs = nowNs + MILLISECOND_NS;
    while (!deliveries.isEmpty() && deliveries.peek().timeNs() <= endNs) {
      Delivery delivery = deliveries.poll();
      nowNs = delivery.timeNs();
      Node receiver = nodes.get(delivery.receiverIndex());
      if (receiver.isScheduled()) {
        receiver.register.onMessage(ConsensusMessage.read(new WireReader(delivery.bytes())));
        runDutyCycle(receiver);
      } else if (receiver.register != null) {
        deliveries.add(
            new Delivery(receiver.pauseEndNs, delivery.order(), receiver.index, delivery.bytes()));
      }
    }
    nowNs = endNs;
    for (Node node : nodes) {
      if (node.isScheduled()) {
        node.activeNs += MILLISECOND_NS;
        runDutyCycle(node);
      }
    }
  }

  private void runDutyCycle(Node node) {
    node.register.doWork(node.activeNs);
    if (node.register.isLeader()) {
      long term = node.register.getTerm();
      long leaderId = leaderIdsByTerm.computeIfAbsent(term, _ -> node.voter.memberId());
      assertEquals(leaderId, node.voter.memberId(), () -> "two leaders in term=" + term);
    }
  }

  private void checkCommit(Proposal proposal) {
    long version = proposal.ballot().version();
    Map.Entry<Long, Proposal> earlier = commits.floorEntry(version);
    Map.Entry<Long, Proposal> later = commits.ceilingEntry(version);
    if (earlier != null) {
      assertPrefix(earlier.getValue(), proposal);
    }
    if (later != null) {
      assertPrefix(proposal, later.getValue());
    }
    commits.put(version, proposal);
  }

  private static void assertPrefix(Proposal earlier, Proposal later) {
    int length = Math.min(earlier.value().length, later.value().length);
    assertArrayEquals(
        earlier.value(),
        Arrays.copyOf(later.value(), length),
        () -> later.ballot() + " does not extend " + earlier.ballot());
  }
}
