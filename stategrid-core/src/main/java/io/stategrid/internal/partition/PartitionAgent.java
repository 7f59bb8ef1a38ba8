package io.stategrid.internal.partition;

import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.LoadLevel;
import io.stategrid.internal.cluster.ReportKind;
import io.stategrid.internal.cluster.ReportSink;
import io.stategrid.internal.cluster.SaturationBackoff;
import io.stategrid.internal.cluster.Symptom;
import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.execution.RowSource;
import io.stategrid.internal.listener.ChangeServer;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.log.LogMemory;
import io.stategrid.internal.memory.GrowthGate;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.replication.BackupApplier;
import io.stategrid.internal.replication.Replica;
import io.stategrid.internal.replication.ReplicaState;
import io.stategrid.internal.schema.Identifiers;
import io.stategrid.internal.storage.DataDirectory;
import io.stategrid.internal.storage.ReplicaStorage;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.stream.ConflationPolicy;
import io.stategrid.internal.stream.CongestionMonitor;
import io.stategrid.internal.stream.FramePublisher;
import io.stategrid.internal.stream.GapRepairer;
import io.stategrid.internal.stream.ReleaseDelayPolicy;
import io.stategrid.internal.time.ExpirySweeper;
import io.stategrid.internal.time.HostClocks;
import io.stategrid.internal.time.Retentions;
import io.stategrid.internal.time.SystemRows;
import io.stategrid.internal.transfer.FetchScheduler;
import io.stategrid.internal.transfer.FetchServer;
import io.stategrid.internal.transfer.LogFollower;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Drives this member's replicas: routes their messages, and runs their duty cycle in order. */
public final class PartitionAgent {

  private final MemberContext context;
  private final MemoryPool rowMemory;
  private final PartitionServices services;
  private final Partition[] partitions;
  private final ReplicationCycle cycle;
  private final FetchServer fetchServer;
  private final ChangeServer changeServer;
  private final RequestServer requestServer;
  private final ReadServer readServer;
  private final GrowthGate growthGate;
  private final AdmissionQueue admissionQueue;
  private final SaturationMeter saturation;
  private final DiskHealth diskHealth;
  private final HandoverProgress handoverProgress;
  private final SaturationBackoff relayBackoff = new SaturationBackoff();
  private final CongestionMonitor congestion;
  private final ReleaseDelayPolicy releaseDelayPolicy;
  private @Nullable ClusterState state;
  private Partition[] assignedPartitions = {};
  private boolean isLoading;
  private long nextHeartbeatNs;

  /** Recovers the replicas that {@code directory} holds. */
  public PartitionAgent(
      MemberContext context,
      HostClocks hostClocks,
      DataDirectory directory,
      long nodeId,
      MemoryPool rowMemory,
      LogMemory logMemory,
      ProcessorRunner runner,
      ConflationPolicy conflation) {
    this.context = context;
    this.rowMemory = rowMemory;
    BackupApplier backupApplier = new BackupApplier(rowMemory);
    int partitionCount = context.getConfig().getPartitionCount();
    Int2ObjectHashMap<ReplicaState> recovered = new Int2ObjectHashMap<>();
    Retentions retentions = new Retentions(context.getConfig().getTables());
    ExpirySweeper sweeper = new ExpirySweeper(retentions);
    ReplicaStorage storage =
        directory.openReplicaStorage(
            partitionId ->
                ReplicaState.createForRecovery(
                    partitionId, rowMemory, logMemory, sweeper::sweepAfterWrites),
            replica -> recovered.put(replica.getPartitionId(), replica));
    recovered.values().forEach(sweeper::sweepCompletely);
    context.addProblemSource(directory::collectProblems);
    services =
        new PartitionServices(
            context,
            nodeId,
            storage,
            new FetchScheduler(context, rowMemory),
            new LeasePolicy(context),
            hostClocks,
            retentions,
            new SystemEntryWriter(),
            new FramePublisher(context, conflation),
            new ResultSender(context),
            new UnreplicatedBudget(rowMemory.getCapacities(), partitionCount),
            new UnsafeBuffer(new byte[LogEntry.MAX_LENGTH]));
    partitions = new Partition[partitionCount];
    for (int id = 0; id < partitionCount; id++) {
      Replica replica =
          new Replica(
              id,
              rowMemory,
              logMemory,
              storage,
              recovered.get(id),
              SystemRows::readExpiredVersion,
              backupApplier);
      partitions[id] = new Partition(services, replica);
    }
    cycle =
        new ReplicationCycle(
            services, partitions, backupApplier, sweeper, new BufferTrimmer(runner));
    fetchServer =
        new FetchServer(
            context,
            partitionId -> partitions[partitionId],
            new GapRepairer(context, services.publisher()));
    changeServer = new ChangeServer(context);
    growthGate = new GrowthGate(context);
    requestServer = new RequestServer(services, runner, logMemory, growthGate);
    readServer = new ReadServer(context);
    releaseDelayPolicy = new ReleaseDelayPolicy(context);
    saturation = new SaturationMeter(context, releaseDelayPolicy::getLimitNs);
    handoverProgress = new HandoverProgress(context);
    diskHealth = new DiskHealth(partitionCount);
    RequestPrefetcher prefetcher =
        new RequestPrefetcher(partitions, runner, rowMemory.getPrefetcher());
    admissionQueue =
        new AdmissionQueue(
            context,
            saturation,
            runner,
            prefetcher::addMessage,
            prefetcher::loadGroup,
            this::serveCaller,
            (partitionId, nowNs) -> partitions[partitionId].isDeferringCallers(nowNs));
    congestion = new CongestionMonitor(context);
  }

  public void onClusterState(ClusterState newState) {
    boolean wasOwner = hasAssignment();
    if (state == null || !state.catalog().equals(newState.catalog())) {
      services.retentions().setCatalog(newState.catalog());
    }
    state = newState;
    services.resultSender().onClusterState(newState);

    for (Partition partition : partitions) {
      partition.onClusterState(newState);
    }
    assignedPartitions =
        Arrays.stream(partitions).filter(Partition::isAssigned).toArray(Partition[]::new);
    cycle.setAssignedPartitions(assignedPartitions);
    isLoading = Arrays.stream(assignedPartitions).anyMatch(Partition::isLearner);
    if (!wasOwner && isLoading) {
      // Loading the snapshots with cold code will saturate this agent.
      relayBackoff.recordSaturation(context.getNowNs());
    }
  }

  /** Handles a message that starts with a partition id and is meant for a replica. */
  public void onMessage(byte type, long memberId, int partitionId, MessageReader reader) {
    Partition partition = partitions[partitionId];
    cycle.activatePartition(partitionId);
    switch (type) {
      case MessageType.REQUESTS, MessageType.READ ->
          admissionQueue.add(memberId, partitionId, reader);
      case MessageType.APPEND -> partition.onAppend(memberId, reader.getInt(), reader);
      case MessageType.APPEND_ACK -> partition.onAck(memberId, reader.getInt(), reader);
      case MessageType.FENCE -> partition.onFence(memberId, reader.getInt());
      case MessageType.FENCE_REPLY -> partition.onFenceReply(memberId, reader.getInt(), reader);
      case MessageType.LOAD_PROGRESS -> handoverProgress.onAnnouncement(partitionId, reader);
      case MessageType.CHANGES_REQUEST ->
          changeServer.onRequest(memberId, partitionId, partition, reader);
      case MessageType.FETCH -> fetchServer.onFetch(memberId, partitionId, reader);
      default -> throw new MalformedMessageException("message type=" + type + " is unknown");
    }
  }

  /** Handles ROW_MEMORY. */
  public void onRowMemory(long memberId, MessageReader reader) {
    if (state != null) {
      growthGate.onAnnouncement(memberId, state, reader);
    }
  }

  /** Frees the replicas that no epoch names, from now on. Every partition has been seen served. */
  public void allowDiscards() {
    Arrays.stream(partitions).forEach(Partition::allowDiscard);
  }

  /** Returns the follower of a replica, to which the caller passes a response. */
  public LogFollower getFollower(int partitionId) {
    cycle.activatePartition(partitionId);
    return partitions[partitionId].getFollower();
  }

  /** Returns the rows of a partition if this member is its open primary in {@code epoch}. */
  public @Nullable RowSource findPrimaryRows(int partitionId, int epoch) {
    Primary primary = partitions[partitionId].getOpenPrimary();
    return primary != null && primary.getEpoch() == epoch ? primary : null;
  }

  public ReplicaRows getReplicaRows(int partitionId) {
    return partitions[partitionId].getReplica().getState().getRows();
  }

  public ReleaseDelayPolicy getReleaseDelayPolicy() {
    return releaseDelayPolicy;
  }

  /** Returns whether this member holds replicas, or is about to. */
  public boolean hasAssignment() {
    return assignedPartitions.length > 0;
  }

  /** Returns whether this member has an assignment, or a replica that may still be needed. */
  public boolean isOwner() {
    return hasAssignment() || Arrays.stream(partitions).anyMatch(p -> p.getReplica().isAttached());
  }

  /**
   * Replicates, acknowledges and publishes whatever the received messages and the finished saves
   * have made possible. Only a tick renews idle leases and closes the timestamps of idle
   * partitions.
   */
  public void doWork(boolean isTick) {
    if (!isTick && !hasBacklog() && !cycle.hasActivePartitions()) {
      return;
    }
    services.hostClocks().detectStep(context.getNowNs());
    admissionQueue.doWork(isTick);
    if (isTick) {
      requestServer.reportGaps();
      updateRelayRole();
    }
    if (state == null || !hasAssignment()) {
      services.storage().reportSavedRecords();
      return;
    }
    replicateAndPublish(state, isTick);
    while (admissionQueue.isServiceDue()) {
      // A long service is interrupted for each heartbeat, or every copy would become stale.
      context.getTransport().flush();
      admissionQueue.continueService(nextHeartbeatNs);
      replicateAndPublish(state, true);
    }
    readServer.doWork();
    services.fetchScheduler().doWork();
  }

  private void replicateAndPublish(ClusterState state, boolean isTick) {
    // A timestamp that is closed at the time of the cycle's start would be older by the slice.
    context.advanceTime(context.getTickIntervalNs());
    services.resultSender().setDrainTimeNs(admissionQueue.getDrainTimeNs());
    cycle.replicateEntries(state, isTick);
    boolean isHeartbeatDue = isTick && context.getNowNs() >= nextHeartbeatNs;
    if (isHeartbeatDue) {
      congestion.recordHeartbeat();
      nextHeartbeatNs =
          context.getNowNs() + context.getRoundIntervalNs() - context.getTickIntervalNs() / 4;
    }
    long releaseDelayNs = releaseDelayPolicy.getDelayNs();
    if (isTick) {
      services.leasePolicy().update(releaseDelayNs, congestion.isOverloaded());
    }
    cycle.commitEntries(releaseDelayNs, isHeartbeatDue, getLoadLevel());
    admissionQueue.resumeDeferredPartitions();
  }

  /** Returns whether requests wait, so that {@link #doWork} has work without a further event. */
  public boolean hasBacklog() {
    return admissionQueue.hasBacklog();
  }

  /**
   * Does one short step of the work that no update waits for, and returns whether more is due. It
   * follows the flush of the transport.
   */
  public boolean doBackgroundWork() {
    boolean hasRetiredRows = rowMemory.freeRetiredSegment();
    return cycle.doBackgroundWork() || hasRetiredRows;
  }

  /** Serves and loads snapshots for a short time, and returns whether more of that may be due. */
  public boolean doTransferWork() {
    boolean hasPendingChunks = fetchServer.doWork(hasBacklog());
    return services.fetchScheduler().doTransferWork(hasBacklog()) || hasPendingChunks;
  }

  public void collectReports(ReportSink sink) {
    for (Partition partition : assignedPartitions) {
      diskHealth.observePartition(partition, context.getRunTimeNs());
    }
    diskHealth.collectReports(services.storage().isImpaired(), context.getRunTimeNs(), sink);
    long commitStallNs = 0;
    for (Partition partition : assignedPartitions) {
      partition.collectReports(sink);
      handoverProgress.announceProgress(partition, Objects.requireNonNull(state));
      Primary primary = partition.getOpenPrimary();
      commitStallNs = Math.max(commitStallNs, primary == null ? 0 : primary.measureStallNs());
      if (primary != null && saturation.hasLastingBacklog()) {
        int partitionId = primary.getReplica().getPartitionId();
        int permille = saturation.getServicePermille(partitionId);
        sink.addReport(ReportKind.SATURATED, partitionId, primary.getEpoch(), 0, permille);
      }
    }
    Symptom.COMMIT_STALL.addReport(sink, commitStallNs / 1_000_000);
    if (hasAssignment()) {
      // Neither the cold code of a loading owner nor long calls say anything about the host.
      int stallPercent = isLoading ? 0 : saturation.getStallPercent();
      int overduePercent = releaseDelayPolicy.getOverduePercent() - saturation.getBacklogPercent();
      Symptom.STALLS.addReport(sink, Math.max(stallPercent, overduePercent));
    }
  }

  /** Returns a count that rises while the snapshots progress that a leave may wait for. */
  public long getHandoverProgressCount() {
    return handoverProgress.getProgressCount();
  }

  /** Returns the partitions whose logs may lack saved entries. */
  public List<Integer> findIncompletePartitionIds() {
    return IntStream.range(0, partitions.length)
        .filter(id -> !services.storage().isComplete(id))
        .boxed()
        .toList();
  }

  /** Returns the ids of the application's tables of which the replicas hold rows. */
  public List<Integer> findStoredTableIds() {
    return Arrays.stream(partitions)
        .flatMapToInt(partition -> partition.getReplica().getState().getRows().findTableIds())
        .filter(tableId -> tableId >= Identifiers.FIRST_USER_ID)
        .distinct()
        .sorted()
        .boxed()
        .toList();
  }

  public int getPrimaryCount() {
    return (int) Arrays.stream(partitions).filter(p -> p.getOpenPrimary() != null).count();
  }

  /** Returns the progress of each partition for which this member may append entries. */
  public List<WritableLog> listWritableLogs() {
    return Arrays.stream(partitions)
        .map(Partition::getOpenPrimary)
        .filter(primary -> primary != null && primary.isWritable())
        .map(primary -> primary.describeLog())
        .toList();
  }

  public void collectCounters(ObjLongConsumer<String> consumer) {
    services.storage().collectCounters(consumer);
    consumer.accept(
        "result_memory_bytes",
        Arrays.stream(assignedPartitions)
            .mapToLong(
                partition -> partition.getReplica().getAppliedState().getCallers().getCapacity())
            .sum());
    consumer.accept("replica_snapshots_loading", services.fetchScheduler().getDownloadCount());
    consumer.accept("replica_loaded_bytes", services.fetchScheduler().getLoadedLength());
    consumer.accept("replica_expected_bytes", services.fetchScheduler().getExpectedLength());
    consumer.accept("lease_duration_us", services.leasePolicy().getDurationNs() / 1000);
  }

  /** A saturated relay would make every copy on its host stale. */
  private void updateRelayRole() {
    long nowNs = context.getNowNs();
    if (relayBackoff.isActive(nowNs) ? saturation.isBusy() : saturation.isSaturated()) {
      relayBackoff.recordSaturation(nowNs);
    }
    context.getTransport().setRelayAvoided(relayBackoff.isActive(nowNs));
  }

  private byte getLoadLevel() {
    if (congestion.hasLongGaps()) {
      return LoadLevel.CONGESTED;
    }
    return saturation.isBusy() ? LoadLevel.BUSY : LoadLevel.LIGHT;
  }

  private long serveCaller(
      byte type, long memberId, int partitionId, MessageReader reader, long resumeSequence) {
    Primary primary = partitions[partitionId].getOpenPrimary();
    if (primary == null || state == null) {
      return 0;
    }
    cycle.activatePartition(partitionId);
    if (type == MessageType.READ) {
      readServer.onRead(memberId, primary, reader);
      return 0;
    }
    return requestServer.onRequests(memberId, primary, state, reader, resumeSequence);
  }
}
