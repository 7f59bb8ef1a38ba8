package io.stategrid.internal.cluster;

import io.stategrid.GridConfig;
import io.stategrid.internal.cluster.ControlChannel.EncodedMessage;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.Voter;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the coordinator and sends it this member's heartbeats.
 *
 * <p>A heartbeat with new content is sent at once and repeated until the coordinator answers. While
 * it does not, each heartbeat also goes to the next voter and to the next seed or member. They
 * forward it and name the coordinator, which covers discovery, a new coordinator and a cut link.
 * They are also asked for a state that does not arrive, because a link may drop only long packets.
 *
 * <p>Only an answer from another host shows that this member can be reached. On the coordinator's
 * host, each heartbeat therefore also goes to a voter elsewhere.
 */
final class HeartbeatSender {
  private static final long REPORT_POLL_INTERVAL_NS = 2_000_000;
  private static final long MIN_GAP_NS = 2_000_000;
  private static final long RETRY_INTERVAL_NS = 10_000_000;
  private static final long MIN_JOIN_INTERVAL_NS = 50_000_000;
  private static final long COORDINATOR_TIMEOUT_NS = 1_000_000_000;
  private static final long STATE_TIMEOUT_NS = 250_000_000;

  /** A link that drops long packets does not count as faulty without interruption. */
  private static final long LINK_FAULT_MEMORY_NS = 10_000_000_000L;

  private final SeedList seeds;
  private final int partitionCount;
  private final int requiredBackups;
  private final ControlChannel channel;
  private final ReportCollector collector;
  private final PauseMeter pauseMeter;
  private final Admission admission;
  private final Consumer<Heartbeat> localCoordinator;
  private final VoterReplies voterReplies;
  private Member self;
  private List<Voter> voters = List.of();

  /** The voters on other hosts; empty if those on this host are a majority. */
  private List<Voter> remoteVoters = List.of();

  private @Nullable ClusterState state;
  private @Nullable List<InetSocketAddress> contacts;
  private @Nullable Voter coordinator;
  private @Nullable InetSocketAddress hint;
  private long coordinatorTerm;
  private long committedVersion;
  private long stateClusterId;
  private Lineage lineage = Lineage.EMPTY;
  private long lineageVersion;
  private long startVersion;
  private long savedVersion;
  private Lineage.Head lineageHead = Lineage.EMPTY.getHead();
  private long highestSeenVersion;

  /** Unlike {@link #highestSeenVersion}, it includes states that this member may not adopt. */
  private long highestReportedVersion;

  /** The latest state that was received but not adopted. It only names the voters in messages. */
  private @Nullable Proposal latestReceived;

  /** A version whose broadcast is expected, and when this member asks for it instead. */
  private long awaitedVersion;

  private long awaitedVersionDeadlineNs;
  private boolean isConfirmed;
  private boolean wasAnswered;
  private int flags;
  private @Nullable LossAcceptance lossAcceptance;
  private long sequence;
  private long answeredSequence;
  private long urgentSequence;
  private long contactIndex;
  private long remoteVoterIndex;
  private long lastSendNs = -MIN_GAP_NS;
  private long nextSendNs;
  private long nextReportPollNs;
  private long coordinatorContactNs;
  private long indirectContactNs;
  private long coordinatorChangeNs;
  private long firstUnansweredNs = -1;
  private long linkFaultEndNs = Long.MIN_VALUE;

  /** When this member first asked for a state after {@link #committedVersion}, or -1. */
  private long firstStateRequestNs = -1;

  HeartbeatSender(
      GridConfig config,
      Member self,
      RandomGenerator random,
      SeedList seeds,
      ControlChannel channel,
      ReportCollector collector,
      PauseMeter pauseMeter,
      Admission admission,
      Consumer<Heartbeat> localCoordinator) {
    this.self = self;
    this.channel = channel;
    this.localCoordinator = localCoordinator;
    this.seeds = seeds;
    partitionCount = config.getPartitionCount();
    requiredBackups = config.getRequiredBackups();
    this.collector = collector;
    this.pauseMeter = pauseMeter;
    this.admission = admission;
    voterReplies = new VoterReplies(self.memberId());
    contactIndex = random.nextInt(Integer.MAX_VALUE);
    remoteVoterIndex = contactIndex;
  }

  /** Returns the last known coordinator, unless it has been silent for long. */
  @Nullable Voter getCoordinator(long nowNs) {
    return isCoordinatorSilent(nowNs) ? null : coordinator;
  }

  /** Returns the coordinator if this member has recent direct evidence of it. */
  @Nullable Voter getConfirmedCoordinator(long nowNs) {
    return nowNs - coordinatorContactNs > 2 * getIntervalNs() || !isConfirmed ? null : coordinator;
  }

  /** Returns this member as its heartbeats describe it. */
  Member getSender() {
    return self;
  }

  void clearFormerNodeId() {
    self = self.withFormerNodeId(0);
  }

  boolean hasState() {
    return state != null;
  }

  /** Returns whether this member's committed state may have led to {@code record}. */
  boolean isAncestorOf(ClusterRecord record) {
    return record
        .lineage()
        .includes(lineageHead.termId(), lineageVersion, record.state().version());
  }

  /** Returns whether a recovery before {@code record} has continued another history than ours. */
  boolean hasDivergedBeforeRecovery(ClusterRecord record) {
    return record.lineage().conflictsWith(lineage, lineageVersion);
  }

  /**
   * Returns whether this member may adopt {@code record}, which any process may have sent. Until a
   * restarted member is admitted, that must be a state of its coordinator. A later state of an
   * earlier one would hide that the voters run on old directories.
   */
  boolean canAdopt(ClusterRecord record) {
    return !isRejoining()
        || record.state().findMember(self.memberId()) != null
        || (coordinator != null
            && hasCoordinatorRunSinceStart()
            && record.lineage().getHead().termId()
                == Lineage.getTermId(coordinator.memberId(), coordinatorTerm));
  }

  /** Others still name a coordinator for a few heartbeat intervals after its crash. */
  private boolean hasCoordinatorRunSinceStart() {
    return isConfirmed || indirectContactNs - coordinatorChangeNs > COORDINATOR_TIMEOUT_NS;
  }

  /** Returns whether this member has restarted, is not admitted, and follows no recovery. */
  private boolean isRejoining() {
    return startVersion > 0 && !isAdmitted() && stateClusterId == channel.getClusterId();
  }

  private boolean isAwaitingCoordinator() {
    return coordinator == null && isRejoining();
  }

  /** Returns the active time at which {@link #doWork} sends the next heartbeat. */
  long getNextSendNs() {
    return nextSendNs;
  }

  long getStartVersion() {
    return startVersion;
  }

  long getHighestReportedVersion() {
    return highestReportedVersion;
  }

  long getCoordinatorTerm() {
    return coordinatorTerm;
  }

  /** Returns whether a whole timeout has passed without news from or about a coordinator. */
  boolean isCoordinatorSilent(long nowNs) {
    return nowNs - Math.max(coordinatorContactNs, indirectContactNs) > getSilenceTimeoutNs();
  }

  /**
   * Returns whether for {@code durationNs}, and at least a whole timeout, there has been no news of
   * a coordinator, and too few voters have answered this member's heartbeats to elect one.
   */
  boolean lacksQuorumFor(long durationNs, long nowNs) {
    long startNs = nowNs - Math.max(durationNs, getSilenceTimeoutNs());
    return Math.max(coordinatorContactNs, indirectContactNs) < startNs
        && !voterReplies.hasQuorumSince(startNs);
  }

  /** Sets whom to contact. {@code newCommittedVersion} is 0 if the state is not committed. */
  void setState(ClusterRecord record, Proposal proposal, long newCommittedVersion) {
    state = record.state();
    channel.setMembers(state.members());
    lineage = record.lineage();
    Lineage.StateId committed = record.findCommittedState(proposal.ballot(), newCommittedVersion);
    lineageHead =
        new Lineage.Head(committed.termId(), lineage.rollbackCount(), lineage.lostState());
    lineageVersion = committed.version();
    stateClusterId = record.clusterId();
    voters = proposal.getAllVoters();
    voterReplies.setVoters(proposal);
    List<Voter> remote = voters.stream().filter(voter -> !isOnOwnHost(voter)).toList();
    remoteVoters = 2 * remote.size() < voters.size() ? List.of() : remote;
    committedVersion = newCommittedVersion;
    firstStateRequestNs = -1;
    contacts = null;
    if (!isAdmitted()) {
      nextSendNs = Math.min(nextSendNs, lastSendNs + RETRY_INTERVAL_NS);
    }
  }

  /** Names a process that knows more than this member. */
  void setHint(InetSocketAddress address) {
    hint = address;
  }

  void setStartVersion(long version) {
    startVersion = version;
  }

  void setSavedVersion(long version) {
    savedVersion = version;
  }

  void setFlags(int newFlags) {
    int changedFlags = flags ^ newFlags;
    flags = newFlags;
    if ((changedFlags & ~Heartbeat.WRITES_COPY) != 0) { // That one is only a preference.
      sendUrgently();
    }
  }

  void setLossAcceptance(@Nullable LossAcceptance acceptance) {
    if (!Objects.equals(lossAcceptance, acceptance)) {
      lossAcceptance = acceptance;
      sendUrgently();
    }
  }

  /** Sends a heartbeat now, and repeats it until the coordinator answers. */
  void sendUrgently() {
    urgentSequence = sequence + 1;
    nextSendNs = Math.min(nextSendNs, lastSendNs + MIN_GAP_NS);
  }

  /** Records that {@code version} is committed, and asks for it if this member lacks it. */
  void observeVersion(long version) {
    highestReportedVersion = Math.max(highestReportedVersion, version);
    if (isAwaitingCoordinator()) {
      return;
    }
    if (version > committedVersion) {
      long gapNs = version > highestSeenVersion || !isAdmitted() ? MIN_GAP_NS : RETRY_INTERVAL_NS;
      nextSendNs = Math.min(nextSendNs, lastSendNs + gapNs);
    }
    highestSeenVersion = Math.max(highestSeenVersion, version);
  }

  /**
   * Records the version in a heartbeat or its reply. Those travel directly, and so overtake the
   * broadcast of that state, which takes longer in a larger cluster.
   */
  void observeReportedVersion(long version, long nowNs) {
    long delayNs = (getIntervalNs() - Heartbeat.getIntervalNs(0)) / 2;
    if (delayNs == 0 || version <= committedVersion || !isAdmitted()) {
      observeVersion(version);
    } else if (awaitedVersion <= committedVersion) {
      awaitedVersion = version;
      awaitedVersionDeadlineNs = nowNs + delayNs;
    }
  }

  /** Records a committed state that another member has sent and this one has not adopted. */
  void observeState(Proposal proposal) {
    if (proposal.ballot().version() > getReceivedVersion()) {
      latestReceived = proposal;
    }
    // A member that has reported a later version repeats it, unless it has exited.
    highestReportedVersion = getReceivedVersion();
  }

  /** Returns {@code accepted}, or a later state that this member has not adopted. */
  Proposal findLatestState(Proposal accepted) {
    return latestReceived != null && latestReceived.ballot().isAfter(accepted.ballot())
        ? latestReceived
        : accepted;
  }

  private long getReceivedVersion() {
    return Math.max(
        committedVersion, latestReceived == null ? 0 : latestReceived.ballot().version());
  }

  /** Records direct evidence that {@code leader} is the coordinator of {@code term}. */
  void observeCoordinator(Voter leader, long term, long nowNs) {
    wasAnswered |= leader.memberId() == self.memberId();
    if (adoptCoordinator(leader, term, nowNs)) {
      coordinatorContactNs = nowNs;
      isConfirmed = true;
    }
  }

  void onReply(HeartbeatReply reply, long nowNs) {
    voterReplies.recordReply(reply.sender().memberId(), nowNs);
    if (isProofOfReachability(reply.sender())) {
      firstUnansweredNs = -1;
      if (!wasAnswered && state != null) {
        wasAnswered = true;
        sendUrgently();
      }
    }
    observeReportedVersion(reply.version(), nowNs);
    Voter leader = reply.coordinator();
    if (leader == null
        || leader.nodeId() == self.nodeId()
        || !adoptCoordinator(leader, reply.term(), nowNs)) {
      return;
    }
    if (leader.memberId() == reply.sender().memberId()) {
      onCoordinatorAnswer(reply.sequence(), nowNs);
    } else {
      indirectContactNs = nowNs;
    }
  }

  /** Sends a heartbeat if one is due. */
  void doWork(long nowNs) {
    if (nowNs >= nextReportPollNs) {
      nextReportPollNs = nowNs + REPORT_POLL_INTERVAL_NS;
      if (collector.pollChange()) {
        sendUrgently();
      }
    }
    if (awaitedVersion > highestSeenVersion && nowNs >= awaitedVersionDeadlineNs) {
      observeVersion(awaitedVersion);
    }
    if (nowNs < nextSendNs) {
      return;
    }
    if (firstStateRequestNs < 0 && highestSeenVersion > committedVersion) {
      firstStateRequestNs = nowNs;
    }
    boolean isStateOverdue =
        firstStateRequestNs >= 0 && nowNs - firstStateRequestNs > STATE_TIMEOUT_NS;
    boolean needsAlternatives = answeredSequence != sequence || isStateOverdue;
    remoteVoterIndex += firstUnansweredNs < 0 ? 0 : 1;
    Heartbeat heartbeat = createHeartbeat(nowNs);
    scheduleNextSend(nowNs);
    Voter leader = getCoordinator(nowNs);
    if (leader != null && leader.memberId() == self.memberId()) {
      firstUnansweredNs = -1;
      onCoordinatorAnswer(sequence, nowNs);
      localCoordinator.accept(heartbeat);
      return;
    }
    if (leader != null && !needsAlternatives && !leader.address().equals(self.address())) {
      channel.send(leader.address(), MessageType.HEARTBEAT, heartbeat::write);
      repeatIfLinkIsFaulty(leader.address(), heartbeat, nowNs);
      if (!isProofOfReachability(leader)) {
        channel.send(getRemoteVoterAddress(), MessageType.HEARTBEAT, heartbeat::write);
        repeatIfLinkIsFaulty(getRemoteVoterAddress(), heartbeat, nowNs);
      }
      return;
    }
    EncodedMessage frames = channel.encode(MessageType.HEARTBEAT, heartbeat::write);
    Set<InetSocketAddress> addresses = new LinkedHashSet<>();
    if (leader != null) {
      addresses.add(leader.address());
    }
    if (leader == null || needsAlternatives) {
      addAlternativeAddresses(addresses, nowNs);
    }
    addresses.remove(self.address());
    addresses.forEach(address -> channel.send(address, frames));
    addresses.forEach(address -> repeatIfLinkIsFaulty(address, heartbeat, nowNs));
  }

  /**
   * The reports of hundreds of partitions exceed a small MTU, and this member would expire. An
   * applicant gains nothing, because the state that admits it is long too.
   */
  private void repeatIfLinkIsFaulty(InetSocketAddress address, Heartbeat heartbeat, long nowNs) {
    if (channel.isLinkFaulty(address)) {
      linkFaultEndNs = nowNs + LINK_FAULT_MEMORY_NS;
    }
    if (nowNs < linkFaultEndNs && isAdmitted()) {
      channel.repeatInShortPackets(address, MessageType.HEARTBEAT, heartbeat::write);
    }
  }

  /** Forgets this member as the coordinator. */
  void onResignation() {
    if (coordinator != null && coordinator.memberId() == self.memberId()) {
      coordinator = null;
    }
  }

  private boolean adoptCoordinator(Voter leader, long term, long nowNs) {
    if (term < coordinatorTerm && !isCoordinatorSilent(nowNs)) {
      return false;
    }
    if (term != coordinatorTerm || !leader.equals(coordinator)) {
      sendUrgently();
      isConfirmed = false;
      coordinatorChangeNs = nowNs;
    }
    coordinator = leader;
    coordinatorTerm = term;
    return true;
  }

  private void onCoordinatorAnswer(long repliedSequence, long nowNs) {
    coordinatorContactNs = nowNs;
    isConfirmed = true;
    answeredSequence = Math.max(answeredSequence, Math.min(repliedSequence, sequence));
    if (answeredSequence >= urgentSequence
        && isAdmitted()
        && highestSeenVersion <= committedVersion) {
      nextSendNs = lastSendNs + getIntervalNs();
    }
  }

  private Heartbeat createHeartbeat(long nowNs) {
    if (firstUnansweredNs < 0) {
      firstUnansweredNs = nowNs;
    }
    boolean needsState =
        isAwaitingCoordinator()
            ? highestReportedVersion > getReceivedVersion()
            : committedVersion == 0 || highestSeenVersion > committedVersion;
    boolean isRestartedVoter =
        isRejoining() && voters.stream().anyMatch(voter -> self.answersFor(voter.nodeId()));
    return new Heartbeat(
        self,
        partitionCount,
        requiredBackups,
        ++sequence,
        committedVersion,
        lineageHead,
        state == null || committedVersion == 0 ? 0 : state.nextCallerId(),
        nowNs - firstUnansweredNs,
        pauseMeter.getLongestPauseNs(),
        flags
            | (needsState ? Heartbeat.NEEDS_STATE : 0)
            | (isRestartedVoter ? Heartbeat.RESTARTED_VOTER : 0)
            | (wasAnswered ? 0 : Heartbeat.NEVER_ANSWERED),
        collector.collectReports(),
        isAdmitted() || getCoordinator(nowNs) == null ? null : admission.getRequest(),
        lossAcceptance,
        0,
        startVersion,
        savedVersion,
        lineageVersion);
  }

  /** Retries back off with the wait, so that a long outage or a slow start causes no storm. */
  private void scheduleNextSend(long nowNs) {
    long intervalNs = getIntervalNs();
    long delayNs = intervalNs;
    if (!isAdmitted()) {
      // If all processes start at once, each is a seed or a voter before it is a member.
      int contactCount = state == null ? seeds.getAddresses().size() : voters.size();
      long maxDelayNs = Math.max(intervalNs, Heartbeat.getIntervalNs(contactCount));
      delayNs = Math.min(Math.max(nowNs / 32, MIN_JOIN_INTERVAL_NS), maxDelayNs);
    } else if (answeredSequence < urgentSequence || highestSeenVersion > committedVersion) {
      long excessSilenceNs = nowNs - coordinatorContactNs - intervalNs;
      delayNs = Math.clamp(excessSilenceNs / 8, RETRY_INTERVAL_NS, intervalNs);
    }
    lastSendNs = nowNs;
    nextSendNs = nowNs + delayNs;
  }

  private void addAlternativeAddresses(Set<InetSocketAddress> addresses, long nowNs) {
    contactIndex++;
    List<InetSocketAddress> voterAddresses = new ArrayList<>();
    for (Voter voter : voters) {
      if (voter.nodeId() != self.nodeId() && !addresses.contains(voter.address())) {
        voterAddresses.add(voter.address());
      }
    }
    addNextAddress(addresses, voterAddresses);
    if (!remoteVoters.isEmpty()) {
      addresses.add(getRemoteVoterAddress());
    }
    if (!isAdmitted()) {
      addNextAddress(addresses, seeds.getAddresses());
    }
    if (nowNs - Math.max(coordinatorContactNs, indirectContactNs) > 2 * getIntervalNs()
        || !isAdmitted()) {
      addNextAddress(addresses, getContacts());
      if (hint != null) {
        addresses.add(hint);
      }
    }
  }

  private void addNextAddress(Set<InetSocketAddress> addresses, List<InetSocketAddress> choices) {
    if (!choices.isEmpty()) {
      addresses.add(choices.get(Math.floorMod(contactIndex, choices.size())));
    }
  }

  /** Returns the addresses of the seeds and of the members in the state. */
  List<InetSocketAddress> getContacts() {
    if (contacts == null || seeds.hasNames()) {
      Set<InetSocketAddress> addresses = new LinkedHashSet<>(seeds.getAddresses());
      if (state != null) {
        state.members().forEach(member -> addresses.add(member.address()));
      }
      addresses.remove(self.address());
      contacts = List.copyOf(addresses);
    }
    return contacts;
  }

  private InetSocketAddress getRemoteVoterAddress() {
    return remoteVoters.get(Math.floorMod(remoteVoterIndex, remoteVoters.size())).address();
  }

  private boolean isProofOfReachability(Voter responder) {
    return remoteVoters.isEmpty() || !isOnOwnHost(responder);
  }

  private boolean isOnOwnHost(Voter process) {
    Member member = state == null ? null : state.findMemberByNodeId(process.nodeId());
    return process.nodeId() == self.nodeId() || (member != null && member.isOnHostOf(self));
  }

  private boolean isAdmitted() {
    Member member = state == null ? null : state.findMember(self.memberId());
    return member != null && member.hasCallerId();
  }

  private long getSilenceTimeoutNs() {
    return COORDINATOR_TIMEOUT_NS + getIntervalNs();
  }

  private long getIntervalNs() {
    return Heartbeat.getIntervalNs(state == null ? 0 : state.members().size());
  }
}
