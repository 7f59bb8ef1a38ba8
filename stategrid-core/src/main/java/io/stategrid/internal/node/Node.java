package io.stategrid.internal.node;

import io.stategrid.Durability;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.MemberStatistics;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.UpdateSession;
import io.stategrid.internal.backup.ExportAgent;
import io.stategrid.internal.caller.PooledSession;
import io.stategrid.internal.caller.ReadForwarder;
import io.stategrid.internal.caller.UpdateAgent;
import io.stategrid.internal.catalog.DeclarationGate;
import io.stategrid.internal.cluster.ClusterAgent;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.DataPlane;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.NodeIdentity;
import io.stategrid.internal.cluster.ReportSink;
import io.stategrid.internal.copy.HostCopy;
import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.execution.CallWatchdog;
import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.execution.RowSource;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.listener.ListenerAgent;
import io.stategrid.internal.log.LogMemory;
import io.stategrid.internal.memory.RowMemoryMonitor;
import io.stategrid.internal.partition.PartitionAgent;
import io.stategrid.internal.platform.AddressResolver;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.Waker;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.Partitioner;
import io.stategrid.internal.storage.DataDirectory;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.stream.ConflationPolicy;
import io.stategrid.internal.time.HostClocks;
import io.stategrid.internal.transport.HostTransport;
import io.stategrid.internal.transport.MessageHandler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One member, without any thread: whoever calls {@link #doWork} is its agent. Production and the
 * simulation run this same class on different {@link Platform}s.
 */
public final class Node implements DataPlane, MessageHandler, AutoCloseable {

  private final long memberId;
  private final int partitionCount;
  private final HostTransport transport;
  private final AddressResolver resolver;
  private final MemberContext context;
  private final DeclarationGate declarations;
  private final DataDirectory directory;
  private final MemoryPool rowMemory;
  private final RowMemoryMonitor rowMemoryMonitor;

  private final ProcessorRunner runner;
  private final PartitionAgent partitions;
  private final LocalReader localReader;
  private final LocalReads localReads;
  private final HostCopy hostCopy;
  private final UpdateAgent updates;
  private final ReadForwarder forwarder;
  private final ListenerAgent listeners;
  private final ExportAgent exports;
  private final ClusterAgent cluster;
  private final TickPolicy tickPolicy;
  private final DutyCycle dutyCycle;
  private final MessageDispatcher dispatcher;
  private final RemovedMembers removedMembers;
  private final ExitReporter exitReporter;
  private final FailureLatch failureLatch;
  private final StartupLog startupLog;
  private boolean isAdmitted;
  private volatile boolean mayRunProcessors;
  private volatile long lossEpoch;
  private Runnable firstAssignmentListener = () -> {};
  private volatile @Nullable GridException handoverFailure;

  /** Opens the data directory, recovers its replicas, and prepares to join. */
  public Node(GridConfig config, Platform platform) {
    startupLog = new StartupLog(platform.clock());
    memberId = platform.random().nextLong(1, Long.MAX_VALUE);
    partitionCount = config.getPartitionCount();
    resolver = platform.resolver();
    removedMembers = new RemovedMembers(platform.rings());
    failureLatch = platform.failureLatch();
    Waker waker = platform.endpoint().getWaker();
    platform.disk().setSaveListener(waker::wake);
    directory =
        DataDirectory.open(config, platform.disk(), platform.random(), platform.capacities());
    rowMemory = new MemoryPool(platform.capacities(), memberId);
    try {
      NodeIdentity identity =
          new NodeIdentity(
              config, directory.getClusterRegister(), directory.getNodeId(), platform.random());
      transport = new HostTransport(config, memberId, platform);

      exitReporter = new ExitReporter(transport);
      context = new MemberContext(memberId, config, platform.clock(), waker, transport);
      declarations = context.getDeclarationGate();
      hostCopy = new HostCopy(context, platform, rowMemory);
      rowMemoryMonitor = new RowMemoryMonitor(context, rowMemory, hostCopy, platform.memory());
      context.addProblemSource(rowMemoryMonitor);
      LogMemory logMemory = new LogMemory(rowMemory);
      runner = new ProcessorRunner(context);
      ConflationPolicy conflation = new ConflationPolicy(context);
      HostClocks hostClocks =
          new HostClocks(identity.getNodeId(), platform.clock(), platform.wallClock());
      partitions =
          new PartitionAgent(
              context,
              hostClocks,
              directory,
              identity.getNodeId(),
              rowMemory,
              logMemory,
              runner,
              conflation);
      startupLog.onRecovered();
      localReader = hostCopy.getReader();
      localReads = new LocalReads(declarations, localReader);
      updates =
          new UpdateAgent(
              context, hostCopy.getPrimaries(), localReader, platform.capacities().requests());
      hostCopy.getPrimaries().setListener(updates::onNewPrimary);
      forwarder = new ReadForwarder(context, hostCopy.getPrimaries(), localReader);
      listeners = new ListenerAgent(context, localReader, conflation, rowMemory);
      exports =
          new ExportAgent(context, hostCopy.getPrimaries(), localReader, platform.capacities());
      tickPolicy = new TickPolicy(config, transport, platform.capacities());
      cluster =
          new ClusterAgent(
              config,
              memberId,
              identity,
              platform.clock(),
              platform.random(),
              transport,
              resolver,
              this);
      dutyCycle =
          new DutyCycle(
              context,
              tickPolicy,
              transport,
              cluster,
              partitions,
              runner,
              hostCopy,
              updates,
              forwarder,
              listeners,
              rowMemoryMonitor,
              this::isReady,
              startupLog);
      dispatcher =
          new MessageDispatcher(
              context,
              cluster,
              partitions,
              runner,
              hostCopy,
              listeners,
              updates,
              forwarder,
              exports,
              conflation,
              rowMemoryMonitor,
              dutyCycle.getClosedLoopDetector(),
              dutyCycle.getRoundTrigger(),
              this::sendStatistics);
      context.addProblemSource(cluster::collectProblems);
      context.addProblemSource(consumer -> hostCopy.collectProblems(cluster.getStatus(), consumer));
    } catch (RuntimeException | Error exception) {
      directory.close();
      rowMemory.close();
      throw exception;
    }
  }

  /** Runs one duty cycle, and returns the number of messages that it received. */
  public int doWork() {
    return doWork(this);
  }

  /** Runs a duty cycle whose messages go to {@code messageHandler}, for fault injection. */
  public int doWork(MessageHandler messageHandler) {
    return dutyCycle.runSteps(messageHandler);
  }

  /** Returns when the next duty cycle starts. Agent thread only. */
  public Schedule getSchedule() {
    return dutyCycle;
  }

  /** Any thread: returns whether this member has ever had a replica assigned. */
  boolean mayRunProcessors() {
    return mayRunProcessors;
  }

  /** Sets what the agent runs when {@link #mayRunProcessors} becomes true, before any call. */
  void setFirstAssignmentListener(Runnable listener) {
    firstAssignmentListener = listener;
  }

  MemberContext getContext() {
    return context;
  }

  public long getMemberId() {
    return memberId;
  }

  /** Returns whether the member is admitted and has a copy of every partition. */
  @Override
  public boolean isReady() {
    return isAdmitted && hostCopy.getReadableCount() == partitionCount;
  }

  /** Returns whether every submitted update has been completed. */
  public boolean hasNoPendingUpdates() {
    return updates.isIdle();
  }

  public ClusterAgent getClusterAgent() {
    return cluster;
  }

  /** Returns what counts towards {@code max_row_memory}. Agent thread only. */
  public long getRowBytes() {
    return rowMemoryMonitor.getRowBytes();
  }

  /** Returns the current figures. Agent thread only. */
  public MemberStatistics getStatistics() {
    Map<String, Long> counters = new HashMap<>();
    context.collectCounters(counters::put);
    transport.collectCounters(counters::put);
    cluster.collectCounters(counters::put);
    partitions.collectCounters(counters::put);
    rowMemoryMonitor.collectCounters(counters::put);
    hostCopy.collectCounters(counters::put);
    runner.collectCounters(counters::put);
    collectReadCounters(counters::put);
    counters.put("is_relay", transport.isRelay() ? 1L : 0L);
    counters.put("tick_interval_us", tickPolicy.getIntervalNs() / 1000);
    int primaryCount = partitions.getPrimaryCount();
    long releaseDelayNs = primaryCount == 0 ? -1 : partitions.getReleaseDelayPolicy().getDelayNs();
    return new MemberStatistics(
        releaseDelayNs,
        primaryCount,
        hostCopy.getReadableCount(),
        localReader.getMaxLagNs(context.getNowNs()),
        runner.getHotKeys(),
        counters,
        context.collectProblems());
  }

  /** Returns the answer to a survey of an operator command. Agent thread only. */
  public MemberReply createReply(long requestId) {
    return new MemberReply(
        requestId,
        cluster.getClusterId(),
        cluster.getCommittedVersion(),
        cluster.getStatus().coordinatorMemberId(),
        partitions.listWritableLogs(),
        removedMembers.listMembers(context.getNowNs()),
        removedMembers.listExitedMemberIds(),
        cluster.getFaultyLinkHostNames(),
        getStatistics());
  }

  private void sendStatistics(long requestId) {
    exitReporter.addRequestSource();
    StatisticsMessages.sendReply(transport, createReply(requestId));
  }

  /** Returns this member's part in its host's copy. Agent thread only. */
  public HostCopy getHostCopy() {
    return hostCopy;
  }

  /** Returns the rows of a partition if this member is its open primary in {@code epoch}. */
  public @Nullable RowSource findPrimaryRows(int partitionId, int epoch) {
    return partitions.findPrimaryRows(partitionId, epoch);
  }

  /** Returns the rows of this member's replica of a partition, in any role. Agent thread only. */
  public ReplicaRows getReplicaRows(int partitionId) {
    return partitions.getReplicaRows(partitionId);
  }

  // Any thread may call the methods from here to getPartitionId.

  public UpdateSession openSession(int maxInFlight) {
    return new PooledSession(updates, maxInFlight);
  }

  public LocalReads getLocalReads() {
    return localReads;
  }

  void collectReadCounters(ObjLongConsumer<String> consumer) {
    localReads.collectCounters(consumer);
    forwarder.collectCounters(consumer);
  }

  /** Makes sessions and subscriptions end without the agent, because the member has failed. */
  void abandonCalls() {
    updates.abandon();
    listeners.abandon();
  }

  /** Starts a forwarded read whose future is completed inside {@link #doWork}. */
  public CompletableFuture<ReadStatus> forwardRead(long routingKey, Row<?>[] rows) {
    return forwarder.submit(routingKey, rows, Runnable::run);
  }

  public ReadForwarder getReadForwarder() {
    return forwarder;
  }

  void requireDeclared(Table<?>[] tables) {
    for (Table<?> table : tables) {
      declarations.requireDeclared(table);
    }
  }

  public ListenerAgent getListenerAgent() {
    return listeners;
  }

  public ExportAgent getExportAgent() {
    return exports;
  }

  /** Returns whether the cluster still lacks rows of the backup from which it was created. */
  public boolean isRestoring() {
    return declarations.getCatalog().getRestoreId() != 0;
  }

  /** Returns how many steps of a restore this member has heard of. */
  long getRestoreStepCount() {
    return context.getCount(Counter.RESTORE_STEPS);
  }

  public LocalReader getLocalReader() {
    return localReader;
  }

  public UpdateAgent getUpdateAgent() {
    return updates;
  }

  public CallWatchdog getCallWatchdog() {
    return runner.getWatchdog();
  }

  public int getPartitionId(long routingKey) {
    return Partitioner.getPartitionId(routingKey, partitionCount);
  }

  /** Thread-safe. */
  public long getLossEpoch() {
    return lossEpoch;
  }

  @Override
  public void onClusterState(ClusterState state) {
    lossEpoch = state.lossEpoch();
    Member self = state.findMember(memberId);
    isAdmitted = self != null && self.hasCallerId();
    if (isAdmitted) {
      startupLog.onAdmitted();
    }

    declarations.updateCatalog(state.catalog());
    tickPolicy.setMembers(state.members());
    transport.setFanOut(tickPolicy.getFanOut());
    context.setTicksPerRound(tickPolicy.getTicksPerRound());
    removedMembers.onClusterState(state, context.getNowNs());
    runner.onClusterState(state);
    partitions.onClusterState(state);
    if (!mayRunProcessors && partitions.hasAssignment()) {
      mayRunProcessors = true;
      firstAssignmentListener.run();
    }
    rowMemoryMonitor.onClusterState(state, partitions.isOwner(), partitions.hasAssignment());
    hostCopy.onClusterState(
        state, cluster.getClusterId(), cluster.getHistory(), partitions.hasAssignment());
    updates.onClusterState(state);
    dutyCycle.onClusterState();
  }

  @Override
  public List<Integer> findStoredTableIds() {
    return partitions.findStoredTableIds();
  }

  @Override
  public List<Integer> findIncompletePartitionIds() {
    return partitions.findIncompletePartitionIds();
  }

  @Override
  public long getHandoverProgressCount() {
    return partitions.getHandoverProgressCount();
  }

  @Override
  public boolean isWritingSharedCopy() {
    return hostCopy.isWriting() && !hostCopy.hasPrivateCopy();
  }

  @Override
  public boolean handOverCopy() {
    return hostCopy.handOver();
  }

  @Override
  public void collectReports(ReportSink sink) {
    partitions.collectReports(sink);
    hostCopy.collectReports(sink);
  }

  /**
   * Stops without handing anything over. Open updates and reads are completed. A step that throws
   * keeps no later one from running.
   */
  @Override
  public void close() {
    CloseHelper.closeAll(
        hostCopy::close,
        updates::close,
        forwarder::close,
        listeners::close,
        exports,
        this::saveAfterDeparture,
        transport,
        resolver,
        directory,
        rowMemory);
  }

  /** Makes the member end as failed, once it has saved its replicas, unless it has no role left. */
  void reportLeaveTimeout() {
    if (partitions.hasAssignment() && !cluster.hasStopped()) {
      handoverFailure =
          new GridException(
              "the handover of its replicas has made no progress for leave_timeout. Partitions"
                  + " may need its data directory; start it again if any is unavailable");
    }
  }

  /** Any thread: returns a count that rises while {@link #close} saves the replicas anew. */
  long getRewrittenBatchCount() {
    return directory.getRewrittenBatchCount();
  }

  /** After an internal error the replicas may be inconsistent, and so are not saved anew. */
  private void saveAfterDeparture() {
    GridException failure = handoverFailure;
    if ((!cluster.hasLeft() && failure == null) || failureLatch.getFailure() != null) {
      return;
    }
    String error = "";
    try {
      directory.saveAndClose(cluster.isVoter());
    } catch (GridException e) {
      failure = e;
      error = String.valueOf(e.getMessage());
    }
    exitReporter.sendReport(
        new ExitReport(context.getConfig().getDurability() == Durability.FSYNC, error));
    if (failure != null) {
      failureLatch.report(failure);
    }
  }

  /** Called by the agent thread after {@link #close}, when it will touch no row again. */
  void releaseAddressSpace() {
    rowMemory.releaseAddressSpace();
  }

  @Override
  public void onMessage(long sourceId, DirectBuffer buffer, int offset, int length) {
    dispatcher.onMessage(sourceId, buffer, offset, length);
  }
}
