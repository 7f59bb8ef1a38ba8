package io.stategrid.internal.cluster;

import io.stategrid.ClusterStatus;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.MemberProblem;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.cluster.ControlChannel.Message;
import io.stategrid.internal.cluster.ControlChannel.MessageType;
import io.stategrid.internal.cluster.StateDisseminator.Delegation;
import io.stategrid.internal.cluster.StateDisseminator.Delta;
import io.stategrid.internal.config.TimingLimits;
import io.stategrid.internal.consensus.ConsensusMessage;
import io.stategrid.internal.consensus.Proposal;
import io.stategrid.internal.consensus.ReplicatedRegister;
import io.stategrid.internal.consensus.Voter;
import io.stategrid.internal.consensus.WireFormatException;
import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.platform.AddressResolver;
import io.stategrid.internal.transport.Transport;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A member's control plane: it joins the cluster, votes, coordinates while it leads, and delivers
 * committed states to the {@link DataPlane}.
 *
 * <p>{@link #onMessage}, {@link #doWork} and {@link #collectCounters} belong to the agent thread.
 * Any thread may call the other methods. All timeouts run on <em>active time</em>, which stands
 * still while this process is not scheduled, so a member that was paused suspects nobody.
 */
public final class ClusterAgent {
  private static final System.Logger LOGGER = MemberLogger.of(ClusterAgent.class);
  private static final long FINAL_SAVE_TIMEOUT_NS = 1_000_000_000;

  /** The resolution of the timers. It is a little below 1 ms, so that a tick of 1 ms reaches it. */
  private static final long STEP_INTERVAL_NS = 800_000;

  private static final long WAIT_DESCRIPTION_INTERVAL_NS = 100_000_000;

  private final GridConfig config;
  private final long maxActiveStepNs;
  private final NodeIdentity identity;
  private final Member self;
  private final Transport transport;
  private final DataPlane dataPlane;
  private final ControlChannel channel;
  private final ReplicatedRegister register;
  private final StateDisseminator disseminator;
  private final HeartbeatSender heartbeats;
  private final SeedList seeds;
  private final Bootstrap bootstrap;
  private final Discovery discovery;
  private final RecoveryAgent recovery;
  private final LinkReporter linkReporter;
  private final SplitBrainGuard splitBrainGuard;
  private final OperatorServer operatorServer;
  private final Departure departure;
  private final LocalView view;
  private final Admission admission;
  private final ReportCache reportCache;
  private final PauseMeter pauseMeter = new PauseMeter();
  private final OperatorRequests operatorRequests = new OperatorRequests();
  private volatile boolean isLeaveRequested;
  private volatile boolean hasLeft;
  private volatile boolean hasStopped;
  private @Nullable Coordinator coordinator;

  /** A moved directory keeps its saved state to itself, so that a copy never finds the original. */
  private boolean isIsolated;

  private Catalog lastDeclarations;
  private boolean hasJoined;
  private @Nullable String expulsion;
  private long nextWaitDescriptionNs;
  private long lastClockNs;

  private long lastStepNs;
  private boolean hasNewMessage;
  private long activeNs;
  private long stateChangeNs;
  private long exitDeadlineNs = Long.MAX_VALUE;
  private long malformedMessageCount;
  private long failoverCount;

  /** Recovers the saved state. Throws {@link GridException} if it cannot be read. */
  public ClusterAgent(
      GridConfig config,
      long memberId,
      NodeIdentity identity,
      Clock clock,
      RandomGenerator random,
      Transport transport,
      AddressResolver resolver,
      DataPlane dataPlane) {
    this.config = config;
    PlannerWarmUp.ensureComplete();
    this.transport = transport;
    this.dataPlane = dataPlane;
    this.identity = identity;
    self =
        Member.createLocal(config, memberId, identity.getNodeId(), transport.getHostInstanceId())
            .withFormerNodeId(identity.getFormerNodeId());
    lastClockNs = clock.getTimeNs();
    lastStepNs = lastClockNs;
    maxActiveStepNs = TimingLimits.getMaxControlStepNs(config);
    channel = new ControlChannel(transport);

    seeds = new SeedList(config, resolver);
    reportCache = new ReportCache(config.getPartitionCount());
    view = new LocalView(config, self, transport, dataPlane);
    linkReporter = new LinkReporter(transport, view);
    admission = new Admission(config, memberId, dataPlane.findStoredTableIds());
    lastDeclarations = admission.getRequest().declarations();
    departure = new Departure(self, config.getLeaveTimeout().toNanos());
    disseminator = new StateDisseminator(channel, self.toVoter());
    heartbeats =
        new HeartbeatSender(
            config,
            self,
            random,
            seeds,
            channel,
            new ReportCollector(this::collectReports, reportCache),
            pauseMeter,
            admission,
            this::coordinateHeartbeat);
    try {
      register =
          new ReplicatedRegister(
              self.toVoter(),
              config.getRequiredBackups() == 0,
              random,
              identity,
              new RegisterListener());
      register.setFormerNodeId(self.formerNodeId());
      heartbeats.setStartVersion(identity.retainStartVersion(register.getSyncedVersion()));
      isIsolated = identity.mayBeCopy();
      recoverSavedState();
    } catch (WireFormatException e) {
      throw NodeIdentity.createReadFailure(config, e);
    }
    operatorServer =
        new OperatorServer(
            channel, register, view, heartbeats, operatorRequests, this::getCoordinator);
    splitBrainGuard = new SplitBrainGuard(seeds, channel, view, heartbeats, disseminator);
    Sightings sightings = new Sightings();
    recovery = new RecoveryAgent(channel, register, heartbeats, sightings, dataPlane);
    bootstrap =
        new Bootstrap(
            config, self, random, seeds, channel, register, view, this::recoverSavedState);
    discovery =
        new Discovery(
            config,
            self,
            bootstrap,
            channel,
            register,
            view,
            heartbeats,
            disseminator,
            this::coordinateHeartbeat,
            sightings,
            this::endIsolation);
  }

  /** Handles a message whose first byte is below {@code MessageType.FIRST_DATA_PLANE_TYPE}. */
  public void onMessage(long source, DirectBuffer buffer, int offset, int length) {
    hasNewMessage = true;
    try {
      Message message = channel.decode(source, buffer, offset, length);
      if (message != null && !view.isRefused() && identity.pollSave()) {
        dispatchMessage(message);
      }
    } catch (WireFormatException e) {
      if (Long.bitCount(++malformedMessageCount) == 1) {
        LOGGER.log(
            Level.WARNING,
            "ignored a malformed control message from memberId=%d (malformedMessageCount=%d): %s"
                .formatted(source, malformedMessageCount, e.getMessage()));
      }
    }
  }

  /** Runs every step, whether or not it is due. */
  public void doWork(long nowNs) {
    advanceTime(nowNs, 0);
    runSteps();
  }

  /**
   * Advances the active time. Call it in each duty cycle, before any message.
   *
   * @param idleNs the part of the time since the previous call that was a planned sleep
   */
  public void advanceTime(long nowNs, long idleNs) {
    long gapNs = Math.max(0, nowNs - lastClockNs - idleNs);
    if (activeNs > 0) {
      pauseMeter.recordGap(gapNs); // The first gap is the start of the process.
    }
    activeNs += idleNs + Math.min(gapNs, maxActiveStepNs);
    lastClockNs = nowNs;
    register.setTime(activeNs);
  }

  /** Runs the steps after a message, during a save, or at their interval. */
  public void doWorkIfDue(long nowNs) {
    if (hasNewMessage || nowNs - lastStepNs >= STEP_INTERVAL_NS || register.isSaving()) {
      doWork(nowNs);
    }
  }

  /**
   * Returns the local time by which the steps must run again, unless a message arrives. A member
   * that is joining, leaving, coordinating or saving needs every tick.
   */
  public long getNextDeadlineNs() {
    if (!hasJoined
        || isLeaveRequested
        || departure.isDeparting()
        || exitDeadlineNs != Long.MAX_VALUE
        || view.isRefused()
        || register.isLeader()
        || register.isSaving()) {
      return lastClockNs;
    }
    long delayNs = Math.max(STEP_INTERVAL_NS, heartbeats.getNextSendNs() - activeNs);
    return lastClockNs + (isVoter() ? Math.min(delayNs, register.getElectionDelayNs()) : delayNs);
  }

  private void runSteps() {
    long previousNs = lastStepNs;
    long nowNs = lastClockNs;
    lastStepNs = nowNs;
    hasNewMessage = false;
    if (exitDeadlineNs != Long.MAX_VALUE) {
      register.doWork(activeNs);
      if (register.hasStopped() || activeNs >= exitDeadlineNs) {
        hasStopped = departure.isClusterStopping();
        hasLeft = true;
      }
      return;
    }
    pollRequests(previousNs, nowNs);
    pollRefusal();
    if (view.isRefused() || !identity.pollSave()) {
      return;
    }
    register.doWork(activeNs);
    bootstrap.doWork(activeNs);
    if (!view.wasAdmitted() && activeNs >= nextWaitDescriptionNs) {
      nextWaitDescriptionNs = activeNs + WAIT_DESCRIPTION_INTERVAL_NS;
      view.setQuorumProgress(recovery.describeWait(identity, activeNs));
    }
    view.logWait(activeNs);
    updateCoordinator();
    disseminator.doWork(activeNs);
    splitBrainGuard.doWork(register.isLeader(), activeNs);
    Voter leader = heartbeats.getCoordinator(activeNs);
    view.setCoordinatorMemberId(leader == null ? 0 : leader.memberId());

    if (!view.isReplaced()) {
      // A savedVersion above the next startVersion would make this directory count as an old copy.
      heartbeats.setSavedVersion(
          identity.isStartVersionRetained()
              ? heartbeats.getStartVersion()
              : register.getSyncedVersion());
      heartbeats.doWork(activeNs);
    }
  }

  /**
   * Does what {@code stategrid init} asks of this seed, for a harness that runs it in-process. It
   * has an effect only on the member with the lowest seed address. It does not wait for the seeds
   * to listen for an existing cluster, so the caller must have started all members itself.
   */
  public void requestCreation() {
    bootstrap.requestCreation();
  }

  /** Returns the id of this member's cluster, or 0. Agent thread only. */
  public long getClusterId() {
    return channel.getClusterId();
  }

  public History getHistory() {
    return new History(view);
  }

  /** Starts to hand over this member's replicas and voter role. */
  public void requestLeave() {
    isLeaveRequested = true;
  }

  /** Returns whether the handover is complete or impossible, or the cluster has stopped. */
  public boolean hasLeft() {
    return hasLeft;
  }

  /** Returns a count that rises whenever the handover progresses. */
  public long getLeaveProgressCount() {
    return departure.getProgressCount();
  }

  /** Returns whether the handover has made no progress for {@code leave_timeout}. */
  public boolean hasLeaveTimedOut() {
    return departure.hasTimedOut();
  }

  /** Returns whether this member's accepted proposal lists it. It is not thread-safe. */
  public boolean isVoter() {
    Proposal accepted = register.getAccepted();
    return accepted != null && accepted.hasNode(self.nodeId());
  }

  /** Asks the coordinator to stop every member cleanly. The request expires after 5 s. */
  public void requestClusterStop() {
    operatorRequests.addStop();
  }

  /** Returns whether the cluster has stopped, on any member's request. The process may exit. */
  public boolean hasStopped() {
    return hasStopped;
  }

  /** For the next 5 s, lets the coordinator open the partitions that cannot be proven complete. */
  public void requestAcceptLoss() {
    ClusterRecord record = view.getRecord();
    if (record != null) {
      operatorRequests.addLossAcceptance(
          new LossAcceptance(
              LossAcceptance.listLogHolders(record.state()),
              IntStream.range(0, config.getPartitionCount()).boxed().toList()));
    }
  }

  /** Returns this member's input to a {@link VoterRecovery}. Agent thread only. */
  public RecoveryReport createRecoveryReport() {
    return recovery.createReport(activeNs);
  }

  /** Carries out this member's part of a {@link VoterRecovery}. Agent thread only. */
  public void applyRecoveryOrder(RecoveryOrder order) {
    if (isValid(order.proposal())) {
      recovery.applyOrder(order, activeNs);
    }
  }

  /** Returns why this member can never join, or null. */
  public @Nullable String getJoinError() {
    // Once this member has left, a late heartbeat of its predecessor can take its node id.
    return isLeaveRequested && view.isReplaced() ? null : view.getJoinError();
  }

  /** Returns what this member's join is waiting for. */
  public String describeJoinProgress() {
    String obstacle = admission.describeObstacle();
    return view.describeJoinProgress() + (obstacle == null ? "" : "; " + obstacle);
  }

  /** Returns a count that rises as a coordinator, members and active partitions become known. */
  public int countJoinSteps() {
    return view.countJoinSteps();
  }

  /** Passes this member's current problems to {@code consumer}. */
  public void collectProblems(Consumer<MemberProblem> consumer) {
    admission.collectProblems(consumer);
    linkReporter.collectProblems(consumer);
    ClusterRecord record = view.getRecord();
    Member member = record == null ? null : record.state().findMember(self.memberId());
    if (record != null && member != null) {
      record.slowHosts().stream()
          .filter(slowHost -> slowHost.hostName().equals(member.hostName()))
          .map(slowHost ->
              MemberProblem.createWarning(MemberProblem.Kind.HOST_SLOW, slowHost.formatMessage()))
          .forEach(consumer);
    }
  }

  /** Returns the hosts to which this member's direct link does not carry long messages. */
  public List<String> getFaultyLinkHostNames() {
    return linkReporter.getFaultyLinkHostNames();
  }

  /** Returns the newest committed catalog that this member knows. */
  public Catalog getCatalog() {
    ClusterRecord record = view.getRecord();
    return record == null ? Catalog.EMPTY : record.state().catalog();
  }

  /** Asks the coordinator once to apply {@code change} to {@code revision}. Agent thread only. */
  public void requestCatalogChange(int revision, CatalogChange change) {
    Voter coordinator = heartbeats.getCoordinator(activeNs);
    if (coordinator != null) {
      CatalogRequest request =
          new CatalogRequest(CatalogRequest.MEMBER_REQUEST_ID, revision, change);
      channel.send(coordinator.address(), MessageType.CATALOG_REQUEST, request::write);
    }
  }

  /** Returns this member's view of the cluster. */
  public ClusterStatus getStatus() {
    return view.getStatus();
  }

  /** Returns the version of the newest committed state that is known. Agent thread only. */
  public long getCommittedVersion() {
    return register.getCommittedVersion();
  }

  /** Passes each counter's name and value to {@code consumer}. */
  public void collectCounters(ObjLongConsumer<String> consumer) {
    consumer.accept("cluster_elections", register.getElectionCount());
    consumer.accept("cluster_failovers", failoverCount);
    consumer.accept("cluster_state_repairs", disseminator.getRepairCount());
    consumer.accept("cluster_malformed_messages", malformedMessageCount);
    view.collectCounters(consumer);
  }

  private void collectReports(ReportSink sink) {
    dataPlane.collectReports(sink);
    linkReporter.collectReports(sink);
  }

  private void recoverSavedState() {
    Proposal accepted = register.getAccepted();
    if (accepted == null) {
      return;
    }
    ClusterRecord record = ClusterRecord.decode(accepted);
    ClusterState state = record.state();
    channel.setClusterId(record.clusterId());
    view.checkSettings(state.assignments().size(), state.requiredBackups(), "the data directory");
    admission.onState(state, activeNs);
    isIsolated &=
        state.findMemberByNodeId(self.nodeId()) == null && !accepted.hasNode(self.nodeId());
    if (isIsolated) {
      return;
    }
    heartbeats.setState(record, accepted, register.getCommittedVersion());
    if (register.getCommitted() != null) {
      disseminator.setLatest(accepted);
    }
  }

  private void endIsolation() {
    if (isIsolated) {
      isIsolated = false;
      // After a recovery, the saved state may be a copy's, whose addresses are the original's.
      Proposal accepted = register.getAccepted();
      if (accepted != null && view.decodeRecord(accepted).clusterId() == channel.getClusterId()) {
        recoverSavedState();
      }
    }
  }

  private void forgetFormerNodeIdIfCleared(ClusterState state) {
    Member admitted = state.findMember(self.memberId());
    if (admitted != null && admitted.formerNodeId() == 0 && identity.getFormerNodeId() != 0) {
      identity.forgetFormerNodeId();
      register.setFormerNodeId(0);
      heartbeats.clearFormerNodeId();
    }
  }

  private void pollRequests(long previousNs, long nowNs) {
    if (isLeaveRequested) {
      departure.continueLeave(dataPlane.getHandoverProgressCount(), heartbeats, activeNs);
    }
    boolean isHandingOverCopy = isLeaveRequested && !dataPlane.handOverCopy();
    heartbeats.setLossAcceptance(operatorRequests.pollLossAcceptance(previousNs, nowNs));
    hasJoined = hasJoined || dataPlane.isReady();
    heartbeats.setFlags(
        (hasJoined ? 0 : Heartbeat.JOINING)
            | (departure.isDeparting() ? Heartbeat.LEAVING : 0)
            | (isHandingOverCopy ? Heartbeat.HANDING_OVER_COPY : 0)
            | (dataPlane.isWritingSharedCopy() ? Heartbeat.WRITES_COPY : 0)
            | (operatorRequests.pollStop(previousNs, nowNs) ? Heartbeat.STOP_CLUSTER : 0));
    if (departure.isComplete(heartbeats, activeNs)) {
      register.stop();
      coordinator = null;
      exitDeadlineNs = activeNs + FINAL_SAVE_TIMEOUT_NS;
    }
  }

  private void pollRefusal() {
    if (expulsion != null) {
      throw new GridException(expulsion);
    }
    // The rest of this duty cycle runs, so that a pending join fails with this error.
    expulsion = view.wasAdmitted() && view.isRefused() ? view.getJoinError() : null;
    String refusal = admission.pollRefusal(isVoter(), activeNs);
    if (refusal != null) {
      view.refuseJoin(refusal);
    }
  }

  private void updateCoordinator() {
    Voter leader = register.getLeader();
    if (leader != null) {
      heartbeats.observeCoordinator(leader, register.getTerm(), activeNs);
    }
    if (!register.isLeader()) {
      heartbeats.onResignation();
      coordinator = null;
      return;
    }
    ClusterRecord record = view.getRecord();
    if (record == null || !register.canPropose()) {
      return;
    }
    disseminator.notifyAbsentMembers(record.state(), seeds, activeNs);
    failoverCount += getCoordinator().doWork(record, activeNs, lastClockNs);
  }

  /** Returns the coordinator of the term that this member leads. */
  private Coordinator getCoordinator() {
    if (coordinator == null || coordinator.getTerm() != register.getTerm()) {
      ClusterRecord record = view.getRecord();
      FailureDetector detector =
          new FailureDetector(record == null ? 0 : record.falseSuspicionScore(), stateChangeNs);
      coordinator =
          new Coordinator(
              config,
              self.memberId(),
              register,
              channel,
              detector,
              new CatalogPlanner(self.memberId(), this::sendAdmissionNotice),
              record == null ? List.of() : record.slowHosts());
    }
    return coordinator;
  }

  private void dispatchMessage(Message message) {
    WireReader body = message.body();
    InetSocketAddress source = transport.getSourceAddress();
    bootstrap.observeMessage(message, source);
    if (isIsolated
        && identity.isFormerAddressUnknown()
        && source != null
        && message.clusterId() == channel.getClusterId()) {
      // Like a member with an empty directory, it follows the cluster that contacts it.
      heartbeats.setHint(source);
    }
    boolean isOwnCluster =
        !isIsolated && message.clusterId() != 0 && message.clusterId() == channel.getClusterId();
    switch (message.type()) {
      case CONSENSUS -> {
        if (isOwnCluster) {
          onConsensusMessage(ConsensusMessage.read(body));
        }
      }
      case HEARTBEAT, FORWARDED_HEARTBEAT ->
          discovery.onHeartbeat(message, readHeartbeat(body), activeNs);
      case HEARTBEAT_REPLY ->
          discovery.onHeartbeatReply(
              message.clusterId(), HeartbeatReply.read(body), isServing(), activeNs);
      case PROBE -> heartbeats.sendUrgently();
      case STATE -> {
        if (isOwnCluster) {
          onDelta(Delta.read(body));
        }
      }
      case STATE_DELEGATION -> {
        if (isOwnCluster) {
          disseminator.addDelegation(Delegation.read(body));
        }
      }
      case ADMISSION_NOTICE -> admission.onNotice(AdmissionNotice.read(body), activeNs);
      default -> {
        if (source != null) {
          dispatchAddressedMessage(message, source);
        }
      }
    }
  }

  /**
   * Handles a message that may come from outside the cluster, and is answered at {@code source}.
   */
  private void dispatchAddressedMessage(Message message, InetSocketAddress source) {
    WireReader body = message.body();
    switch (message.type()) {
      case OPERATOR_REQUEST ->
          operatorServer.onOperatorRequest(OperatorMessages.Request.read(body), source);
      case CATALOG_REQUEST ->
          operatorServer.onCatalogRequest(CatalogRequest.read(body), source, activeNs);
      case CLUSTER_QUERY, CLUSTER_ANSWER, CREATION_REQUEST, CREATION_QUERY, SEED_REPORT ->
          bootstrap.onMessage(message, source, activeNs);

      case CLUSTER_CHECK, CLUSTER_REPORT, CLUSTER_VERDICT -> {
        if (!isIsolated) {
          splitBrainGuard.onMessage(message, source, isServing(), activeNs);
        }
      }
      case RECOVERY_QUERY, RECOVERY_ORDER -> {
        if (message.type() == MessageType.RECOVERY_ORDER) {
          applyRecoveryOrder(RecoveryOrder.read(body));
        }
        channel.send(source, MessageType.RECOVERY_REPORT, createRecoveryReport()::write);
      }
      default -> malformedMessageCount++; // A reply to a command, or a nested fragment.
    }
  }

  /**
   * Returns whether this member may have seen updates that a recovery of the voters does not know.
   * It serves without a coordinator too, so only one that an operator is recovering has not.
   */
  private boolean isServing() {
    return hasJoined
        && (heartbeats.getCoordinator(activeNs) != null || !recovery.hasRecentReport(activeNs));
  }

  /** An applicant repeats its declarations, which are decoded only if they differ from the last. */
  private Heartbeat readHeartbeat(WireReader body) {
    Heartbeat heartbeat = Heartbeat.read(body, reportCache, lastDeclarations);
    if (heartbeat.joinRequest() != null) {
      lastDeclarations = heartbeat.joinRequest().declarations();
    }
    return heartbeat;
  }

  private void onConsensusMessage(ConsensusMessage message) {
    Proposal proposal = message.proposal();
    Proposal accepted = register.getAccepted();
    boolean isNew =
        proposal != null && (accepted == null || proposal.ballot().isAfter(accepted.ballot()));
    if (proposal != null && isNew && !isValid(proposal)) {
      return;
    }
    register.observeNode(message.getSenderLocation());
    register.onMessage(message);
  }

  private void onDelta(Delta delta) {
    long version = delta.suffix().ballot().version();
    Proposal proposal =
        version > register.getCommittedVersion() ? delta.applyTo(register.getCommitted()) : null;
    Voter sender = delta.coordinator();
    if (sender != null && sender.memberId() != self.memberId()) {
      heartbeats.observeCoordinator(sender, delta.suffix().ballot().term(), activeNs);
    }
    if (proposal != null && heartbeats.canAdopt(view.decodeRecord(proposal)) && isValid(proposal)) {
      register.learn(proposal);
    } else if (proposal != null) {
      heartbeats.observeState(proposal);
    }
    heartbeats.observeVersion(version);
  }

  /** Keeps a value that this member could not use out of its register. */
  private boolean isValid(Proposal proposal) {
    ClusterRecord record = view.decodeRecord(proposal);
    ClusterState state = record.state();
    return !proposal.voters().isEmpty()
        && heartbeats.isAncestorOf(record)
        && checkAncestryIsKnown(record)
        && view.checkSettings(state.assignments().size(), state.requiredBackups(), "the cluster");
  }

  /**
   * Ends this member, and returns false, if it holds rows that may be from another history with the
   * same epochs. A directory that a partition still names is needed, and was never replaced.
   */
  private boolean checkAncestryIsKnown(ClusterRecord record) {
    if (heartbeats.hasDivergedBeforeRecovery(record)) {
      view.expelMember(
          ("the cluster was once restarted on old copies of its directories, and 'stategrid"
                  + " accept-loss' has continued another history than this member's. Unless that"
                  + " was a mistake, empty dataDirectory=%s and restart the member")
              .formatted(config.getDataDirectory()));
      return false;
    }
    long version = register.getCommittedVersion();
    if (version == 0 || !record.lineage().hasDroppedTermOf(version)) {
      return true;
    }
    boolean hasUnneededRows =
        !admission.getRequest().storedTableIds().isEmpty()
            && record.state().assignments().stream()
                .noneMatch(row -> row.hasNode(self.nodeId()) || row.hasNode(self.formerNodeId()));
    if (view.wasAdmitted() || hasUnneededRows) {
      view.expelMember(
          ("this member has missed at least %d coordinators, so its rows cannot be proven to be"
                  + " from the cluster's history. Unless the cluster was restored from a backup by"
                  + " mistake, empty dataDirectory=%s and restart the member")
              .formatted(record.lineage().terms().size(), config.getDataDirectory()));
    }
    return !view.isRefused();
  }

  private void coordinateHeartbeat(Heartbeat heartbeat) {
    Proposal accepted = register.getAccepted();
    if (accepted == null || !register.isLeader()) {
      return;
    }
    ClusterRecord record = view.decodeRecord(accepted);
    if (record.descendsFrom(heartbeat)) {
      getCoordinator().onHeartbeat(heartbeat, activeNs);
    } else {
      getCoordinator().onDivergedHeartbeat(heartbeat, record, activeNs);
    }
  }

  private void sendAdmissionNotice(Member receiver, AdmissionNotice notice) {
    if (receiver.memberId() == self.memberId()) {
      admission.onNotice(notice, activeNs);
    } else {
      channel.send(receiver.address(), MessageType.ADMISSION_NOTICE, notice::write);
    }
  }

  private final class RegisterListener implements ReplicatedRegister.Listener {
    @Override
    public void send(InetSocketAddress address, ConsensusMessage message) {
      if (!isIsolated) {
        channel.send(address, MessageType.CONSENSUS, message::write);
      }
    }

    @Override
    public void sendInShortPackets(InetSocketAddress address, ConsensusMessage message) {
      if (!isIsolated) {
        channel.sendInShortPackets(address, MessageType.CONSENSUS, message::write);
      }
    }

    @Override
    public void onCommitted(Proposal proposal) {
      ClusterRecord previous = view.getRecord();
      ClusterRecord record = view.decodeRecord(proposal);
      channel.setClusterId(record.clusterId());
      isIsolated = false;
      forgetFormerNodeIdIfCleared(record.state());
      if (record.state().findMember(self.memberId()) != null) {
        identity.clearStartVersion();
      }
      view.updateRecord(record, proposal);
      if (register.isLeader()) {
        disseminator.publish(
            proposal, previous == null ? null : previous.state(), record.state(), activeNs);
      } else {
        disseminator.setLatest(proposal);
      }
      heartbeats.setState(record, proposal, proposal.ballot().version());
      admission.onState(record.state(), activeNs);
      operatorRequests.onState(record.state(), self.memberId());

      departure.onCommitted(record, proposal, activeNs);
      if (view.deliverState()) {
        stateChangeNs = activeNs;
      }
    }
  }
}
