package io.stategrid.internal.node;

import io.stategrid.GridConfig;
import io.stategrid.MemberStatistics;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.UpdateSession;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.caller.PooledSession;
import io.stategrid.internal.caller.ReadForwarder;
import io.stategrid.internal.caller.UpdateAgent;
import io.stategrid.internal.catalog.DeclarationGate;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.DataPlane;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.ReportSink;
import io.stategrid.internal.copy.Frame;
import io.stategrid.internal.copy.HostCopy;
import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.copy.PrimaryDirectory;
import io.stategrid.internal.execution.CallWatchdog;
import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.listener.ListenerAgent;
import io.stategrid.internal.log.LogMemory;
import io.stategrid.internal.membership.ClusterAgent;
import io.stategrid.internal.membership.NodeIdentity;
import io.stategrid.internal.memory.RowMemoryMonitor;
import io.stategrid.internal.partition.ConflationPolicy;
import io.stategrid.internal.partition.PartitionAgent;
import io.stategrid.internal.platform.AddressResolver;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.Partitioner;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.storage.DataDirectory;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.time.HostClocks;
import io.stategrid.internal.timing.CycleScheduler;
import io.stategrid.internal.timing.TickPolicy;
import io.stategrid.internal.transfer.TransferAgent;
import io.stategrid.internal.transport.HostTransport;
import io.stategrid.internal.transport.MessageHandler;
import io.stategrid.internal.wire.MessageReader;
import io.stategrid.internal.wire.MessageType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjLongConsumer;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;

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
  private final TransferAgent transfers;
  private final HostCopy hostCopy;
  private final UpdateAgent updates;
  private final ReadForwarder forwarder;
  private final ListenerAgent listeners;
  private final ClusterAgent cluster;
  private final TickPolicy tickPolicy;
  private final CycleScheduler scheduler = new CycleScheduler();
  private final ConflationPolicy conflation;
  private final MessageTable messages;
  private final Runnable[] cycleSteps;
  private final Runnable[] tickSteps;
  private final Frame frame = new Frame();
  private final RemovedMembers removedMembers = new RemovedMembers();
  private final LongAdder staleReadCount = new LongAdder();
  private MessageHandler messageHandler;
  private boolean isAdmitted;
  private boolean wasReady;

  /** Opens the data directory, recovers its replicas, and prepares to join. */
  public Node(GridConfig config, Platform platform) {
    memberId = platform.random().nextLong(1, Long.MAX_VALUE);
    partitionCount = config.getPartitionCount();
    resolver = platform.resolver();
    directory =
        DataDirectory.open(
            config,
            platform.disk(),
            platform.random(),
            platform.capacities(),
            platform.waker()::wake);
    rowMemory =
        new MemoryPool(platform.capacities(), memberId, platform.mappings().getThreadFactory());
    try {
      NodeIdentity identity =
          new NodeIdentity(
              config, directory.getClusterRegister(), directory.getNodeId(), platform.random());
      transport = new HostTransport(config, memberId, platform);

      transport.setUrgencyFilter(MessageType::isUrgent);
      context = new MemberContext(memberId, config, platform.clock(), platform.waker(), transport);
      transport.setFrameFilter(MessageType::isForCopies);
      declarations = context.getDeclarationGate();
      transfers = new TransferAgent(context, platform);
      hostCopy = new HostCopy(context, platform);
      rowMemoryMonitor = new RowMemoryMonitor(context, rowMemory, hostCopy, platform.memory());
      context.addProblemSource(rowMemoryMonitor);
      LogMemory logMemory = new LogMemory(rowMemory);
      runner = new ProcessorRunner(context);
      conflation = new ConflationPolicy(context);
      HostClocks hostClocks =
          new HostClocks(directory.getNodeId(), platform.clock(), platform.wallClock());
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
      localReader = hostCopy.getReader();
      PrimaryDirectory primaries = hostCopy.getPrimaries();
      updates = new UpdateAgent(context, primaries, localReader, platform.capacities().requests());
      primaries.setListener(updates::onNewPrimary);
      forwarder = new ReadForwarder(context, primaries, localReader);
      listeners = new ListenerAgent(context, localReader, conflation);
      tickPolicy = new TickPolicy(config, platform.capacities().minTickIntervalNs());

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
      context.addProblemSource(cluster::collectProblems);
      messages = createMessageTable();
      messageHandler = messages;
      cycleSteps = createSteps(false);
      tickSteps = createSteps(true);
      transfers.listen();
    } catch (RuntimeException | Error exception) {
      directory.close();
      rowMemory.close();
      throw exception;
    }
  }

  /** Runs one duty cycle. */
  public void doWork() {
    context.getWaker().reset();
    long tickIntervalNs = tickPolicy.getIntervalNs(transport.getRoundTripNs());
    boolean isTick =
        scheduler.beginCycle(
            context.beginCycle(tickIntervalNs, scheduler.getIdleNs()), tickIntervalNs);
    context.setLatenessDebtNs(scheduler.getLatenessDebtNs());
    transport.setTimeoutMarginNs(scheduler.getLatenessDebtNs());
    context.increment(Counter.DUTY_CYCLES);
    long earlierPacketCount = transport.getWakingPacketCount();
    for (Runnable step : isTick ? tickSteps : cycleSteps) {
      step.run();
    }
    scheduleNextCycle(transport.getWakingPacketCount() - earlierPacketCount);
  }

  /** Gives received messages to {@code handler}, which may pass them to {@link #onMessage}. */
  public void interceptMessages(MessageHandler handler) {
    messageHandler = handler;
  }

  /** Returns the local time at which the next duty cycle is due, unless an event precedes it. */
  public long getDueTimeNs() {
    return scheduler.getDueTimeNs();
  }

  /** Returns whether events must wait until the due time, so that they form a batch. */
  public boolean isBatching() {
    return scheduler.isBatching();
  }

  /** Asks the siblings to wake this member. Returns false if a message is already waiting. */
  public boolean tryBeginSleep() {
    return transport.tryBeginSleep();
  }

  /** Returns a number that rises whenever this member takes, appends or delivers an update. */
  public long getUpdateEventCount() {
    return 2 * updates.getTakenCount() - updates.getPendingCount() + partitions.getAppendedCount();
  }

  /** Returns whether a request, an entry or a result may arrive. */
  public boolean isExpectingMessages() {
    return partitions.hasAssignment() || updates.getPendingCount() > 0;
  }

  /**
   * Lists the steps of a duty cycle. The JIT compiler cannot inline them from a list, so it
   * compiles each once, and a new branch in one discards the code of no other
   * (journal/compiler-load.md).
   */
  private Runnable[] createSteps(boolean isTick) {
    List<Runnable> steps = new ArrayList<>();
    steps.add(() -> transport.poll(messageHandler, scheduler.getIdleNs()));
    steps.add(() -> cluster.doWork(context.advanceTime(), scheduler.getIdleNs()));
    steps.add(transfers::doWork);
    steps.add(hostCopy::doWork);
    steps.add(updates::doWork);
    steps.add(forwarder::doWork);
    steps.add(() -> partitions.serveRequests(isTick));
    steps.add(() -> partitions.replicateEntries(isTick));
    steps.add(
        isTick
            ? partitions::publishTick
            : () -> partitions.publishEarly(scheduler.getNextTickNs()));
    steps.add(rowMemoryMonitor::doWork);
    steps.add(transport::flush);
    steps.add(this::serveListeners);
    if (isTick) {
      steps.add(this::updateReadiness);
      steps.add(partitions::doBackgroundWork);
      steps.add(transport::flush);
    }
    return steps.toArray(Runnable[]::new);
  }

  private void serveListeners() {
    listeners.doWork();
    transport.setFrameSubscriber(hostCopy.isWriting() || listeners.hasSubscriptions());
    transport.setBatchingFrames(hostCopy.isStandby() && !listeners.hasSubscriptions());
  }

  private void updateReadiness() {
    if (!wasReady && isReady()) {
      wasReady = true;
      partitions.allowDiscards();
    }
    hostCopy.setOverloaded(rowMemoryMonitor.isFull() || partitions.wasRecentlySaturated());
  }

  /** A member without a role has no ticks: it sleeps until a component needs a cycle. */
  private void scheduleNextCycle(long packetCount) {
    long nowNs = context.readClockNs();
    long controlSleepNs = cluster.getMaxSleepNs();
    boolean hasRole = partitions.hasAssignment() || transport.hasRole() || !wasReady;
    context.requestCycleAt(
        hasRole || controlSleepNs == 0 ? scheduler.getNextTickNs() : nowNs + controlSleepNs);
    if (isAdmitted && transport.hasRole()) {
      context.requestCycleAt(scheduler.getNextPollNs(context.getNowNs()));
    }
    context.requestCycleAt(transport.getNextDeadlineNs());
    scheduler.endCycle(
        nowNs, packetCount, context.getRequestedCycleNs(), !hasRole && updates.isOverBudget());
  }

  public MemberContext getContext() {
    return context;
  }

  public long getMemberId() {
    return memberId;
  }

  /** Returns whether the member is admitted and has a copy of every partition. */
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

  /** Returns this member's part in its host's copy. Agent thread only. */
  public HostCopy getHostCopy() {
    return hostCopy;
  }

  /** Returns the bulk channel. Agent thread only. */
  public TransferAgent getTransferAgent() {
    return transfers;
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
    counters.put("tick_interval_us", context.getTickIntervalNs() / 1000);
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

  private MemberReply createReply(long requestId) {
    return new MemberReply(
        requestId,
        cluster.getClusterId(),
        cluster.getCommittedVersion(),
        cluster.getStatus().coordinatorMemberId(),
        partitions.listWritableLogs(),
        removedMembers.listMembers(context.getNowNs()),
        getStatistics());
  }

  // Any thread may call the methods from here to getPartitionId.

  public UpdateSession openSession(int maxInFlight) {
    return new PooledSession(updates, maxInFlight);
  }

  public ReadStatus tryRead(long routingKey, Row<?> row) {
    GuardedThread.checkCallingThread();
    declarations.requireDeclared(row);
    RowBuffer<?> target = (RowBuffer<?>) row;
    ReadStatus status = ReadStatus.STALE;
    target.beginReadInto();
    try {
      status = localReader.read(routingKey, row);
    } finally {
      target.endReadInto(status);
    }
    return status;
  }

  public ReadStatus tryRead(long routingKey, Row<?>[] rows) {
    GuardedThread.checkCallingThread();
    declarations.requireDeclared(rows);
    ReadStatus status = ReadStatus.STALE;
    RowBuffer.beginReadInto(rows);
    try {
      status = localReader.read(routingKey, rows);
    } finally {
      RowBuffer.endReadInto(rows, rows.length, status);
    }
    return status;
  }

  /** Counts a status that the application receives from {@code tryRead}, and returns it. */
  public ReadStatus countIfStale(ReadStatus status) {
    if (status == ReadStatus.STALE) {
      staleReadCount.increment();
    }
    return status;
  }

  public void collectReadCounters(ObjLongConsumer<String> consumer) {
    consumer.accept("reads_stale", staleReadCount.sum());
    forwarder.collectCounters(consumer);
  }

  /** Makes sessions and subscriptions end without the agent, because the member has failed. */
  public void abandonCalls() {
    updates.abandon();
    listeners.close();
  }

  /** Starts a forwarded read whose future is completed inside {@link #doWork}. */
  public CompletableFuture<ReadStatus> forwardRead(long routingKey, Row<?>[] rows) {
    return forwarder.submit(routingKey, rows);
  }

  public ReadForwarder getReadForwarder() {
    return forwarder;
  }

  public void requireDeclared(Table<?>[] tables) {
    for (Table<?> table : tables) {
      declarations.requireDeclared(table);
    }
  }

  public ListenerAgent getListenerAgent() {
    return listeners;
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

  @Override
  public void onClusterState(ClusterState state) {
    Member self = state.findMember(memberId);
    isAdmitted = self != null && self.hasCallerId();
    declarations.updateCatalog(state.getCatalog());
    if (isAdmitted) {
      tickPolicy.setHostCount(
          state.getMembers().stream().mapToLong(Member::hostInstanceId).distinct().count());
    }
    removedMembers.onClusterState(state, context.getNowNs());
    transfers.onClusterState(state);
    runner.onClusterState(state);
    partitions.onClusterState(state);
    rowMemoryMonitor.onClusterState(state, partitions.isOwner());
    hostCopy.onClusterState(state, cluster.getClusterId(), partitions.hasAssignment());
    updates.onClusterState(state);
  }

  @Override
  public boolean prepareToLeave() {
    return hostCopy.handOver();
  }

  @Override
  public List<Integer> findStoredTableIds() {
    return partitions.findStoredTableIds();
  }

  @Override
  public void collectReports(ReportSink sink) {
    partitions.collectReports(sink);
  }

  /**
   * Stops without handing anything over. Open updates and reads are completed. A step that throws
   * keeps no later one from running.
   */
  @Override
  public void close() {
    CloseHelper.closeAll(
        updates::close,
        forwarder::close,
        listeners::close,
        transfers,
        transport,
        resolver,
        directory,
        context.getWaker(),
        hostCopy,
        rowMemory);
  }

  /** Called by the agent thread after {@link #close}, when it will touch no row again. */
  public void releaseAddressSpace() {
    rowMemory.releaseAddressSpace();
  }

  @Override
  public void onMessage(long sourceId, DirectBuffer buffer, int offset, int length) {
    messages.onMessage(sourceId, buffer, offset, length);
  }

  private void onFrame(long sourceId, MessageReader message) {
    listeners.onFrame(sourceId, frame.readFrom(message)); // First: the copy consumes the ranges.
    hostCopy.onFrame(sourceId, frame);
  }

  private void onFetchResponse(byte type, long sourceId, MessageReader message) {
    int partitionId = message.getPartitionId();
    if (message.getBoolean()) {
      hostCopy.onFetchResponse(type, sourceId, partitionId, message);
    } else {
      partitions.getFollower(partitionId).onResponse(type, sourceId, message);
    }
  }

  private MessageTable createMessageTable() {
    MessageTable table =
        new MessageTable(context, cluster::onMessage)
            .add(MessageType.FRAME, this::onFrame)
            .add(
                MessageType.CHANGES,
                (_, message) -> listeners.onChanges(message.getPartitionId(), message))
            .add(MessageType.FRAME_AGE, partitions.getReleaseDelayPolicy()::onReport)
            .add(
                MessageType.STATISTICS_REQUEST,
                (_, message) ->
                    StatisticsMessages.sendReply(transport, createReply(message.getLong())))
            .add(MessageType.COPY_CANDIDATE, hostCopy::onCandidate)
            .add(MessageType.COPY_STALL, (_, _) -> hostCopy.onStall())
            .add(MessageType.READ_RESULT, forwarder::onResult)
            .add(MessageType.EVERY_CHANGE, (_, message) -> conflation.onAnnouncement(message))
            .add(MessageType.ROW_MEMORY, partitions::onRowMemory)
            .add(
                MessageType.BLOCKING_CALLS,
                (_, message) -> runner.getQuarantine().onBlockingCalls(message))
            .add(MessageType.RESULTS, updates::onResults)
            .add(MessageType.SLOW_DOWN, (sourceId, _) -> updates.onSlowDown(sourceId))
            .add(
                MessageType.REQUEST_GAP,
                (_, message) -> updates.onGap(message.getPartitionId(), message))
            .add(
                MessageType.CALL_RUNNING,
                (_, message) -> updates.onCallRunning(message.getPartitionId(), message))
            .add(MessageType.REQUESTS, partitions::onCallerMessage)
            .add(MessageType.READ, partitions::onCallerMessage)
            .add(MessageType.APPEND, partitions::onAppend)
            .add(MessageType.APPEND_ACK, partitions::onAck)
            .add(MessageType.FENCE, partitions::onFence)
            .add(MessageType.FENCE_REPLY, partitions::onFenceReply)
            .add(MessageType.CHANGES_REQUEST, partitions::onChangesRequest)
            .add(MessageType.FETCH, partitions::onFetch);
    for (byte type : new byte[] {MessageType.FETCH_ENTRIES, MessageType.FETCH_CHUNK}) {
      table.add(type, (sourceId, message) -> onFetchResponse(type, sourceId, message));
    }
    return table;
  }
}
