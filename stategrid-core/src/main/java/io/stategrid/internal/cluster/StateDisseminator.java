package io.stategrid.internal.cluster;

import io.stategrid.internal.cluster.ControlChannel.EncodedMessage;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.Voter;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends committed states to the members.
 *
 * <p>The coordinator broadcasts each commit as a delta, and also sends it directly to the members
 * that it affects, because a failure that changes the table has often broken a relay too. A few
 * notices follow. A member that learns of a version that it lacks asks for it with a heartbeat.
 *
 * <p>When many members need the complete state in one duty cycle, as at a start of the cluster, the
 * sender serves one of each group and delegates the others to it. Its bytes would otherwise grow
 * with the square of the member count.
 */
final class StateDisseminator {
  /**
   * The body of a STATE message, encoded in the order of its components.
   *
   * @param baseVersion the version whose value starts with the omitted bytes; -1 in a notice
   * @param prefixLength the number of omitted bytes; 0 if the value is complete
   * @param suffix a committed proposal without the first {@code prefixLength} bytes of its value
   * @param coordinator the sender, if it has just committed the proposal
   */
  record Delta(long baseVersion, int prefixLength, Proposal suffix, @Nullable Voter coordinator) {
    void write(WireWriter writer) {
      suffix.write(writer.writeVarint(baseVersion).writeVarint(prefixLength));
      writer.writeBoolean(coordinator != null);
      if (coordinator != null) {
        coordinator.write(writer);
      }
    }

    static Delta read(WireReader reader) {
      return new Delta(
          reader.readVarint(),
          reader.readInt(),
          Proposal.read(reader),
          reader.readBoolean() ? Voter.read(reader) : null);
    }

    /** Returns the complete proposal, or null if {@code base} is not the one that it needs. */
    @Nullable Proposal applyTo(@Nullable Proposal base) {
      if (prefixLength == 0) {
        return suffix;
      }
      if (base == null
          || base.ballot().version() != baseVersion
          || prefixLength > base.value().length) {
        return null;
      }
      byte[] value = Arrays.copyOf(base.value(), prefixLength + suffix.value().length);
      System.arraycopy(suffix.value(), 0, value, prefixLength, suffix.value().length);
      return suffix.withValue(value);
    }
  }

  /**
   * The body of a STATE_DELEGATION: send a state of at least {@code version} to {@code address}.
   */
  record Delegation(long version, InetSocketAddress address) {
    void write(WireWriter writer) {
      writer.writeVarint(version).writeAddress(address);
    }

    static Delegation read(WireReader reader) {
      return new Delegation(reader.readVarint(), reader.readAddress());
    }
  }

  private static final long FIRST_NOTICE_DELAY_NS = 3_000_000;
  private static final long LAST_NOTICE_DELAY_NS = 100_000_000;
  private static final long ABSENCE_NOTICE_INTERVAL_NS = 250_000_000;

  /** Bounds the time that a crowd of lagging members takes from the agent thread. */
  private static final long REPAIR_INTERVAL_NS = 250_000;

  private static final long REPAIR_BURST_NS = 32 * REPAIR_INTERVAL_NS;

  /** A few requests are never delegated, so a member that cannot receive delays no other. */
  private static final int UNDELEGATED_SEND_COUNT = 4;

  private static final int DELEGATION_GROUP_SIZE = 24;

  private final ControlChannel channel;
  private final Voter self;
  private final ArrayDeque<Delegation> delegations = new ArrayDeque<>();
  private @Nullable Proposal latest;
  private @Nullable EncodedMessage completeFrames;
  private @Nullable EncodedMessage noticeFrames;
  private long noticeDelayNs;
  private long nextNoticeNs = Long.MAX_VALUE;
  private long repairBudgetNs = -REPAIR_BURST_NS;
  private long repairCount;
  private long nextAbsenceNoticeNs;
  private long batchTimeNs;
  private int batchSendCount;
  private @Nullable InetSocketAddress delegate;

  StateDisseminator(ControlChannel channel, Voter self) {
    this.channel = channel;
    this.self = self;
  }

  long getRepairCount() {
    return repairCount;
  }

  /** Sets the committed proposal that {@link #sendLatest} sends. */
  void setLatest(Proposal proposal) {
    latest = proposal;
    completeFrames = null;
    batchSendCount = 0;
    delegate = null;
    nextNoticeNs = Long.MAX_VALUE;
  }

  /** Announces {@code proposal}, which this member has committed and which holds {@code state}. */
  void publish(Proposal proposal, @Nullable ClusterState previous, ClusterState state, long nowNs) {
    Delta delta = new Delta(0, 0, proposal, self);
    if (latest != null) {
      byte[] value = proposal.value();
      int mismatchIndex = Arrays.mismatch(latest.value(), value);
      int prefixLength = mismatchIndex < 0 ? value.length : mismatchIndex;
      Proposal suffix = proposal.withValue(Arrays.copyOfRange(value, prefixLength, value.length));
      delta = new Delta(latest.ballot().version(), prefixLength, suffix, self);
    }
    setLatest(proposal);
    EncodedMessage frames = channel.encode(MessageType.STATE, delta::write);
    channel.broadcast(frames);
    if (previous != null) {
      for (Member member : findAffectedMembers(previous, state)) {
        if (member.memberId() != self.memberId()) {
          if (previous.findMember(member.memberId()) != null) {
            channel.send(member.address(), frames);
          } else if (!tryDelegate(member.address(), proposal, nowNs)) {
            sendAndChooseDelegate(member.address(), proposal);
          }
        }
      }
    }
    Delta notice = new Delta(-1, 1, proposal.withValue(new byte[0]), self);
    noticeFrames = channel.encode(MessageType.STATE, notice::write);
    noticeDelayNs = FIRST_NOTICE_DELAY_NS;
    nextNoticeNs = nowNs + noticeDelayNs;
  }

  /** Sends the complete latest state to a lagging member, unless the rate limit is reached. */
  void sendLatest(InetSocketAddress address, long nowNs) {
    if (latest != null && !tryDelegate(address, latest, nowNs) && tryStartRepair(nowNs)) {
      sendAndChooseDelegate(address, latest);
    }
  }

  /** Queues {@code delegation}, because it may have overtaken the state that it refers to. */
  void addDelegation(Delegation delegation) {
    if (delegations.size() == DELEGATION_GROUP_SIZE) {
      delegations.removeFirst();
    }
    delegations.addLast(delegation);
  }

  /**
   * As the coordinator, sends a notice now and then to each seed and member address at which no
   * member runs. A process there may have saved a state so old that it knows no current voter.
   */
  void notifyAbsentMembers(ClusterState state, SeedList seeds, long nowNs) {
    EncodedMessage notice = noticeFrames;
    if (notice == null || nowNs < nextAbsenceNoticeNs) {
      return;
    }
    nextAbsenceNoticeNs = nowNs + ABSENCE_NOTICE_INTERVAL_NS;
    Set<InetSocketAddress> addresses = new LinkedHashSet<>(seeds.getAddresses());
    state.members().forEach(member -> addresses.add(member.address()));
    state.members().stream()
        .filter(Member::isRunning)
        .forEach(member -> addresses.remove(member.address()));
    addresses.forEach(address -> channel.send(address, notice));
  }

  void doWork(long nowNs) {
    while (latest != null
        && !delegations.isEmpty()
        && delegations.getFirst().version() <= latest.ballot().version()
        && tryStartRepair(nowNs)) {
      channel.send(delegations.removeFirst().address(), getCompleteFrames(latest));
    }
    if (noticeFrames != null && nowNs >= nextNoticeNs) {
      channel.broadcast(noticeFrames);
      noticeDelayNs *= 3;
      nextNoticeNs = noticeDelayNs > LAST_NOTICE_DELAY_NS ? Long.MAX_VALUE : nowNs + noticeDelayNs;
    }
  }

  private boolean tryStartRepair(long nowNs) {
    if (repairBudgetNs > nowNs) {
      return false;
    }
    repairBudgetNs = Math.max(repairBudgetNs, nowNs - REPAIR_BURST_NS) + REPAIR_INTERVAL_NS;
    repairCount++;
    return true;
  }

  /** If the request or the delegate's state is lost, the member at {@code address} asks again. */
  private boolean tryDelegate(InetSocketAddress address, Proposal proposal, long nowNs) {
    if (nowNs != batchTimeNs) {
      batchTimeNs = nowNs;
      batchSendCount = 0;
    }
    int groupedCount = batchSendCount++ - UNDELEGATED_SEND_COUNT;
    if (groupedCount <= 0 || groupedCount % DELEGATION_GROUP_SIZE == 0) {
      delegate = null;
    }
    if (delegate == null) {
      return false;
    }
    channel.send(
        delegate,
        MessageType.STATE_DELEGATION,
        new Delegation(proposal.ballot().version(), address)::write);
    return true;
  }

  private void sendAndChooseDelegate(InetSocketAddress address, Proposal proposal) {
    channel.send(address, getCompleteFrames(proposal));
    delegate = address;
  }

  private EncodedMessage getCompleteFrames(Proposal proposal) {
    if (completeFrames == null) {
      completeFrames = channel.encode(MessageType.STATE, new Delta(0, 0, proposal, null)::write);
    }
    return completeFrames;
  }

  private static Set<Member> findAffectedMembers(ClusterState previous, ClusterState state) {
    Set<Member> members = new LinkedHashSet<>();
    for (Member member : state.members()) {
      if (member.isRunning() && !member.equals(previous.findMember(member.memberId()))) {
        members.add(member);
      }
    }
    for (Member member : previous.members()) {
      if (member.state() == MemberState.LEAVING && state.findMember(member.memberId()) == null) {
        members.add(member);
      }
    }
    for (int partitionId = 0; partitionId < state.assignments().size(); partitionId++) {
      Assignment assignment = state.assignments().get(partitionId);
      if (!assignment.proposed().isEmpty()
          && !assignment.equals(previous.assignments().get(partitionId))) {
        for (ReplicaId replica : assignment.getAllReplicas()) {
          Member member = state.findMemberByNodeId(replica.nodeId());
          if (member != null && member.isRunning()) {
            members.add(member);
          }
        }
      }
    }
    return members;
  }
}
