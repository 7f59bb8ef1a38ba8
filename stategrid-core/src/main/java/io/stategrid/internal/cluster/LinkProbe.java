package io.stategrid.internal.cluster;

import io.stategrid.GridConfig;
import io.stategrid.MemberProblem;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.consensus.WireReader;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Detects a link that carries heartbeats, but not the work of an owner: one that is slower than a
 * lease, loses many packets, is saturated, or drops long packets. An owner exchanges a long message
 * with the other hosts in turn. That needs no load, so it also shows when the link has recovered.
 *
 * <pre>
 * LINK_PROBE, LINK_PROBE_REPLY: sequence varint | length varint | padding
 * </pre>
 */
final class LinkProbe {
  /** Exceeds two jumbo frames. */
  private static final byte[] PADDING = new byte[20_000];

  private static final long IDLE_INTERVAL_NS = 500_000_000;
  private static final long MIN_TIMEOUT_NS = 50_000_000;
  private static final long ADAPTIVE_LEASE_TIMEOUT_NS = 180_000_000;
  private static final int DEGRADED_SCORE = 5;
  private static final int MAX_SCORE = 8;

  /** Outweighs a failure, so that one bad host of two others does not degrade this one. */
  private static final int SCORE_PER_SUCCESS = 2;

  private final long memberId;
  private final ControlChannel channel;
  private final long timeoutNs;
  private final List<Member> peers = new ArrayList<>();

  /** For each host, the number of probes since the last one that it answered. */
  private final Map<String, Integer> failureCounts = new TreeMap<>();

  private String probedHostName = "";
  private volatile List<String> faultyLinkHostNames = List.of();
  private long sequence;
  private long sendTimeNs;
  private boolean isPending;
  private volatile int failureScore;

  LinkProbe(GridConfig config, long memberId, ControlChannel channel) {
    this.memberId = memberId;
    this.channel = channel;
    Duration lease = config.getLeaseDuration();
    timeoutNs =
        lease == null
            ? ADAPTIVE_LEASE_TIMEOUT_NS
            : Math.max(MIN_TIMEOUT_NS, lease.toNanos() / 10 * 9);
    sequence = memberId & Integer.MAX_VALUE;
  }

  boolean isDegraded() {
    return failureScore >= DEGRADED_SCORE;
  }

  /** Returns the hosts that have answered none of their last probes. Any thread may call it. */
  List<String> getFaultyLinkHostNames() {
    return faultyLinkHostNames;
  }

  /** Chooses one running owner of each other host. With fewer than two, no host can be blamed. */
  void onState(ClusterState state) {
    peers.clear();
    Member self = state.findMember(memberId);
    if (self == null || !self.ownPartitions()) {
      return;
    }
    Set<String> hostNames = new HashSet<>(List.of(self.hostName()));
    int selfIndex = state.members().indexOf(self);
    for (int i = 1; i < state.members().size(); i++) {
      Member member = state.members().get((selfIndex + i) % state.members().size());
      if (member.state() == MemberState.UP
          && member.ownPartitions()
          && hostNames.add(member.hostName())) {
        peers.add(member);
      }
    }
    if (failureCounts.keySet().retainAll(hostNames)) {
      publishFaultyLinks();
    }
  }

  /** {@code nowNs} includes pauses, so that members that all run late all count as degraded. */
  void doWork(boolean hasCoordinator, long nowNs) {
    if (peers.size() < 2 || !hasCoordinator) {
      isPending = false;
      setFailureScore(0);
      failureCounts.clear();
      faultyLinkHostNames = List.of();
      return;
    }
    long elapsedNs = nowNs - sendTimeNs;
    if (isPending && elapsedNs > timeoutNs) {
      isPending = false;
      setFailureScore(failureScore + 1);
      failureCounts.merge(probedHostName, 1, Integer::sum);
      publishFaultyLinks();
    }
    if (!isPending && elapsedNs > (failureScore > 0 ? timeoutNs : IDLE_INTERVAL_NS)) {
      isPending = true;
      sendTimeNs = nowNs;
      sequence++;
      Member peer = peers.get(Math.floorMod(sequence, peers.size()));
      probedHostName = peer.hostName();
      sendMessage(peer.address(), MessageType.LINK_PROBE, sequence);
    }
  }

  void onProbe(WireReader body, InetSocketAddress source) {
    sendMessage(source, MessageType.LINK_PROBE_REPLY, body.readVarint());
  }

  void onReply(WireReader body) {
    if (isPending && body.readVarint() == sequence) {
      isPending = false;
      setFailureScore(failureScore - SCORE_PER_SUCCESS);
      if (failureCounts.remove(probedHostName) != null) {
        publishFaultyLinks();
      }
    }
  }

  /** Any thread may call it. */
  void collectProblems(Consumer<MemberProblem> consumer) {
    List<String> hostNames = faultyLinkHostNames;
    boolean isDegraded = isDegraded();
    if (isDegraded || !hostNames.isEmpty()) {
      consumer.accept(
          MemberProblem.createWarning(
              MemberProblem.Kind.NETWORK_TOO_SLOW,
              "most messages of %d bytes to %s are not answered within %d ms. Check its link for delay, packet loss, saturation and a wrong MTU"
                  .formatted(
                      PADDING.length,
                      isDegraded ? "other hosts" : "hostNames=" + hostNames,
                      timeoutNs / 1_000_000)));
    }
  }

  private void publishFaultyLinks() {
    faultyLinkHostNames =
        failureCounts.keySet().stream()
            .filter(name -> failureCounts.getOrDefault(name, 0) >= DEGRADED_SCORE)
            .toList();
  }

  private void setFailureScore(int score) {
    int bounded = Math.clamp(score, 0, MAX_SCORE);
    if (failureScore != bounded) {
      failureScore = bounded;
    }
  }

  private void sendMessage(InetSocketAddress address, MessageType type, long probeSequence) {
    channel.send(address, type, writer -> writer.writeVarint(probeSequence).writeBytes(PADDING));
  }
}
