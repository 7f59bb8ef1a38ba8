package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.ControlChannel.Message;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Ends a second cluster that serves in place of this one, as soon as the two can reach each other:
 * the cluster from before a {@link VoterRecovery}, another recovery of that one, or one that was
 * created later at the same seeds.
 *
 * <p>The coordinator sends CLUSTER_CHECK to each seed and former address at which no member runs.
 * Without a coordinator the cluster still serves, so each holder of a replica does that. A process
 * of another cluster answers with a {@link Answer}, which leads to its fellow members, and may get
 * a {@link Verdict}. Nothing is saved, so an operator can still choose either cluster.
 */
final class SplitBrainGuard {
  /** The answer of a process of another cluster, encoded in the order of its components. */
  private record Answer(
      long nodeId,
      boolean isAdmitted,
      boolean isServing,
      List<InetSocketAddress> seeds,
      List<InetSocketAddress> contacts,
      List<Long> replacedClusterIds) {
    void write(WireWriter writer) {
      writer.writeLong(nodeId).writeBoolean(isAdmitted).writeBoolean(isServing);
      writer.writeList(seeds, writer::writeAddress);
      writer.writeList(contacts, writer::writeAddress);
      writer.writeList(replacedClusterIds, writer::writeLong);
    }

    static Answer read(WireReader reader) {
      return new Answer(
          reader.readLong(),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readList(reader::readAddress),
          reader.readList(reader::readAddress),
          reader.readList(reader::readLong));
    }
  }

  /**
   * Ends a member of {@code clusterId}, or with an empty {@code reason} makes it join the sender.
   */
  record Verdict(long clusterId, String reason) {
    void write(WireWriter writer) {
      writer.writeLong(clusterId).writeString(reason);
    }

    static Verdict read(WireReader reader) {
      return new Verdict(reader.readLong(), reader.readString());
    }
  }

  /** Well below the longest lease, which a cluster that restarts waits for before it serves. */
  private static final long CHECK_INTERVAL_NS = 200_000_000;

  private static final int MAX_REPORTED_ADDRESS_COUNT = 4096;

  private final SeedList seeds;
  private final ControlChannel channel;
  private final LocalView view;
  private final HeartbeatSender heartbeats;
  private final StateDisseminator disseminator;
  private final SequencedSet<InetSocketAddress> reportedAddresses = new LinkedHashSet<>();
  private final Set<Long> duplicateClusterIds = new HashSet<>();
  private long nextCheckNs;

  SplitBrainGuard(
      SeedList seeds,
      ControlChannel channel,
      LocalView view,
      HeartbeatSender heartbeats,
      StateDisseminator disseminator) {
    this.seeds = seeds;
    this.channel = channel;
    this.view = view;
    this.heartbeats = heartbeats;
    this.disseminator = disseminator;
  }

  void doWork(boolean isCoordinator, long nowNs) {
    ClusterRecord record = view.getRecord();
    if (nowNs < nextCheckNs || record == null) {
      return;
    }
    boolean lacksCoordinator = view.wasAdmitted() && heartbeats.isCoordinatorSilent(nowNs);
    if (!isCoordinator && !lacksCoordinator && reportedAddresses.isEmpty()) {
      return;
    }
    nextCheckNs = nowNs + CHECK_INTERVAL_NS;
    long nodeId = heartbeats.getSender().nodeId();
    boolean isSubstitute =
        lacksCoordinator
            && record.state().assignments().stream().anyMatch(row -> row.hasNode(nodeId));
    Set<InetSocketAddress> addresses = new LinkedHashSet<>(reportedAddresses);
    if (isCoordinator || isSubstitute) {
      addresses.addAll(seeds.getAddresses());
      record.formerClusters().forEach(former -> addresses.addAll(former.addresses()));
    }
    record.state().members().stream()
        .filter(Member::isRunning)
        .map(Member::address)
        .forEach(addresses::remove);
    if (isSubstitute) {
      addresses.addAll(seeds.getAddresses()); // The state still lists lost seeds as running.
    }
    addresses.forEach(this::sendCheck);
  }

  void onMessage(Message message, InetSocketAddress source, boolean isServing, long nowNs) {
    long otherId = message.clusterId();
    if (otherId == 0
        || channel.getClusterId() == 0
        || (otherId == channel.getClusterId() && message.type() != MessageType.CLUSTER_VERDICT)) {
      return;
    }
    switch (message.type()) {
      case CLUSTER_CHECK -> onCheck(otherId, source, isServing);
      case CLUSTER_REPORT -> onAnswer(otherId, Answer.read(message.body()), source, nowNs);
      default -> onVerdict(otherId, Verdict.read(message.body()), source);
    }
  }

  /** Returns why a member of {@code clusterId} ends, which {@code successor} has replaced. */
  static String describeReplacement(long clusterId, String successor) {
    return "'stategrid accept-loss' has replaced this member's cluster (clusterId=%x) by %s. Updates that this member's cluster has acknowledged since are not in that one"
        .formatted(clusterId, successor);
  }

  private void onCheck(long otherId, InetSocketAddress source, boolean isServing) {
    List<Long> formerIds = listFormerClusters().stream().map(FormerCluster::clusterId).toList();
    if (formerIds.contains(otherId)) {
      sendCheck(source);
      return;
    }
    ClusterRecord record = view.getRecord();
    if (record != null && record.clusterId() != channel.getClusterId()) {
      return; // It is joining a recovered cluster, whose former ids it does not know yet.
    }
    Answer answer =
        new Answer(
            heartbeats.getSender().nodeId(),
            view.wasAdmitted(),
            isServing,
            seeds.getAddresses(),
            heartbeats.getContacts(),
            listReplacedClusterIds());
    channel.send(source, MessageType.CLUSTER_REPORT, answer::write);
  }

  private void onAnswer(long otherId, Answer answer, InetSocketAddress source, long nowNs) {
    FormerCluster former =
        listFormerClusters().stream()
            .filter(each -> each.clusterId() == otherId)
            .findFirst()
            .orElse(null);
    String reason = findConflict(otherId, former, answer, source);
    if (reason == null) {
      return;
    }
    addAddress(source);
    answer.contacts().forEach(this::addAddress);
    // A member that serves may hold acknowledged updates, which joining would drop unnoticed.
    if (former != null && former.includes(otherId, answer.nodeId()) && !answer.isServing()) {
      channel.send(source, MessageType.CLUSTER_VERDICT, new Verdict(otherId, "")::write);
      disseminator.sendLatest(source, nowNs);
    } else if (answer.isAdmitted()) {
      channel.send(source, MessageType.CLUSTER_VERDICT, new Verdict(otherId, reason)::write);
    }
  }

  /** Returns null for a cluster that has only taken over an address. */
  private @Nullable String findConflict(
      long otherId, @Nullable FormerCluster former, Answer answer, InetSocketAddress source) {
    boolean hasSameSeeds = answer.seeds().equals(seeds.getAddresses());
    String own =
        "clusterId=%x, which %s belongs to"
            .formatted(channel.getClusterId(), heartbeats.getSender().formatName());
    if (former != null) {
      return former.addresses().isEmpty() && !hasSameSeeds
          ? null
          : describeReplacement(otherId, own);
    }
    if (!Collections.disjoint(answer.replacedClusterIds(), listReplacedClusterIds())) {
      return "'stategrid accept-loss' has continued one cluster twice: as this member's (clusterId=%x) and as %s. Empty the directories of the cluster that should not exist"
          .formatted(otherId, own);
    }
    if (hasSameSeeds
        && answer.isAdmitted()
        && view.wasAdmitted()
        && answer.seeds().contains(source)) {
      duplicateClusterIds.add(otherId);
    }
    return duplicateClusterIds.contains(otherId)
        ? "this member's cluster (clusterId=%x) runs at the seeds of %s, probably after a second 'stategrid init'. Empty the directories of the cluster that should not exist"
            .formatted(otherId, own)
        : null;
  }

  private void onVerdict(long otherId, Verdict verdict, InetSocketAddress source) {
    if (verdict.clusterId() != channel.getClusterId()) {
      return;
    }
    if (verdict.reason().isEmpty()) {
      channel.setClusterId(otherId);
      heartbeats.setHint(source);
    } else {
      view.expelMember(verdict.reason());
    }
  }

  private List<FormerCluster> listFormerClusters() {
    ClusterRecord record = view.getRecord();
    return record == null ? List.of() : record.formerClusters();
  }

  private List<Long> listReplacedClusterIds() {
    ClusterRecord record = view.getRecord();
    return record == null ? List.of() : record.listReplacedClusterIds();
  }

  private void addAddress(InetSocketAddress address) {
    if (reportedAddresses.add(address)) {
      sendCheck(address);
      if (reportedAddresses.size() > MAX_REPORTED_ADDRESS_COUNT) {
        reportedAddresses.removeFirst();
      }
    }
  }

  private void sendCheck(InetSocketAddress address) {
    channel.send(address, MessageType.CLUSTER_CHECK, _ -> {});
  }
}
