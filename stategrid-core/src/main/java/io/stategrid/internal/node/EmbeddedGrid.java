package io.stategrid.internal.node;

import io.stategrid.ClusterStatus;
import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.MemberStatistics;
import io.stategrid.Processor;
import io.stategrid.ReadResult;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.RowHandle;
import io.stategrid.RowHandler;
import io.stategrid.ScanResult;
import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import io.stategrid.VersionToken;
import io.stategrid.internal.backup.AgentCaller;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.cluster.ClusterAgent;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.internal.platform.StartupThread;
import io.stategrid.internal.schema.BoundRow;
import io.stategrid.internal.schema.RecordBuffer;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link Grid} of an application: a {@link Node}, its thread, and the convenient API. */
public final class EmbeddedGrid implements Grid, AgentCaller {
  private final GridConfig config;
  private final Node node;
  private final LocalReads localReads;
  private final CallTracker calls;
  private final AgentThread agent;
  private final Watchdog watchdog;
  private final FutureUpdates updates;
  private final UpdateSubmitter submitter;
  private final ForwardedReads forwardedReads;
  private final BlockingScanner scanner;
  private final StatisticsReader statistics;
  private final MemberCloser closer;

  private EmbeddedGrid(GridConfig config, Node node, FailureLatch failureLatch) {
    this.config = config;
    this.node = node;
    localReads = node.getLocalReads();
    CallbackExecutor callbacks = new CallbackExecutor(failureLatch);
    calls = new CallTracker(callbacks);
    agent = new AgentThread(node, callbacks, calls, failureLatch);
    watchdog = new Watchdog(node, agent, callbacks, calls, failureLatch);
    updates = new FutureUpdates(node.getUpdateAgent());
    submitter = new UpdateSubmitter(calls, config.getUpdateTimeout());
    forwardedReads =
        new ForwardedReads(node.getReadForwarder(), calls, callbacks, config.getReadTimeout());
    scanner = new BlockingScanner(config, node, calls);
    statistics = new StatisticsReader(node, agent, calls, watchdog);
    closer = new MemberCloser(node, agent, watchdog, failureLatch);
  }

  /** Implements {@link Grid#join}. */
  public static EmbeddedGrid join(GridConfig config) {
    try {
      return join(config, Platforms.openNative(config));
    } catch (GridException exception) {
      // The interrupt may have closed a file channel, whose error would suggest a disk fault.
      throw Thread.currentThread().isInterrupted()
          ? createJoinError(config, CallTracker.INTERRUPT_ERROR, exception)
          : exception;
    }
  }

  /** Joins on {@code platform}, which the member then owns, and waits until it can read. */
  public static EmbeddedGrid join(GridConfig config, Platform platform) {
    EmbeddedGrid grid = start(config, platform);
    try {
      grid.awaitReady();
      config.getJoinHooks().forEach(hook -> hook.accept(grid));
      return grid;
    } catch (RuntimeException | Error exception) {
      grid.halt();
      throw exception;
    }
  }

  /** Starts a member without waiting for its admission. */
  public static EmbeddedGrid start(GridConfig config, Platform platform) {
    AtomicBoolean hasNode = new AtomicBoolean();
    try {
      return StartupThread.runTask(() -> {
        Node node = new Node(config, platform);
        hasNode.set(true);
        return startThreads(config, node, platform);
      });
    } catch (RuntimeException | Error exception) {
      if (!hasNode.get()) { // A node closes its platform itself.
        platform.close();
      }
      throw exception;
    }
  }

  private static EmbeddedGrid startThreads(GridConfig config, Node node, Platform platform) {
    EmbeddedGrid grid = new EmbeddedGrid(config, node, platform.failureLatch());
    grid.watchdog.startThreads();
    return grid;
  }

  /** Waits until every partition is readable, or the join timeout passes without progress. */
  public void awaitReady() {
    ClusterAgent cluster = node.getClusterAgent();
    JoinProgress progress = new JoinProgress(node);
    AtomicBoolean hasEnded = new AtomicBoolean();
    Supplier<Boolean> hasEndedOrProgressed =
        () -> {
          hasEnded.set((node.isReady() && !node.isRestoring()) || cluster.getJoinError() != null);
          return hasEnded.get() || progress.pollProgress();
        };
    String error;
    try {
      for (boolean isInTime = true; isInTime && !hasEnded.get(); ) {
        long deadlineNs = System.nanoTime() + config.getJoinTimeout().toNanos();
        isInTime = agent.waitUntil(hasEndedOrProgressed, deadlineNs);
      }
      error =
          hasEnded.get()
              ? cluster.getJoinError()
              : agent.call(
                  this::describeJoinTimeout, System.nanoTime() + Watchdog.BLOCKED_THRESHOLD_NS);
    } catch (GridException exception) {
      Throwable cause = exception.getCause();
      throw createJoinError(
          config, exception.getMessage() + (cause == null ? "" : ": " + cause), cause);
    }
    if (error != null) {
      throw createJoinError(config, error, null);
    }
  }

  /** See {@link ClusterAgent#requestCreation}; the caller must have started all members itself. */
  public void requestCreation() {
    node.getClusterAgent().requestCreation();
  }

  public Node getNode() {
    return node;
  }

  @Override
  public <T extends @Nullable Object> T callAgent(Supplier<T> task) {
    return agent.call(task, System.nanoTime() + config.getReadTimeout().toNanos());
  }

  @Override
  public void awaitProgress() {
    LockSupport.parkNanos(1_000_000);
    String error =
        Thread.currentThread().isInterrupted() ? CallTracker.INTERRUPT_ERROR : calls.getStopError();
    if (error != null) {
      throw new GridException(error);
    }
  }

  public boolean isRunning() {
    return !watchdog.getTermination().isDone();
  }

  /** Returns whether this member can never join, so that {@link #awaitReady} fails for good. */
  public boolean isRefused() {
    return node.getClusterAgent().getJoinError() != null;
  }

  @Override
  public <T> ReadResult<T> get(Table<T> table, long routingKey, long key) {
    RecordBuffer<T> buffer = RecordBuffer.acquire(table);
    buffer.getRow().setKey(key);
    return get(routingKey, buffer);
  }

  @Override
  public <T> ReadResult<T> get(Table<T> table, long routingKey, String key) {
    RecordBuffer<T> buffer = RecordBuffer.acquire(table);
    buffer.getRow().setKey(key);
    return get(routingKey, buffer);
  }

  @Override
  public ReadStatus read(long routingKey, Row<?>... rows) {
    ReadStatus status = localReads.tryRead(routingKey, rows);
    return status == ReadStatus.STALE ? forwardedReads.read(routingKey, rows) : status;
  }

  @Override
  public CompletableFuture<ReadStatus> readAsync(long routingKey, Row<?>... rows) {
    ReadStatus status = localReads.tryRead(routingKey, rows);
    return status == ReadStatus.STALE
        ? forwardedReads.readAsync(routingKey, rows)
        : CompletableFuture.completedFuture(status);
  }

  @Override
  public ReadStatus tryRead(long routingKey, Row<?> row) {
    return localReads.countIfStale(routingKey, localReads.tryRead(routingKey, row));
  }

  @Override
  public ReadStatus tryRead(long routingKey, Row<?>[] rows) {
    return localReads.countIfStale(routingKey, localReads.tryRead(routingKey, rows));
  }

  @Override
  public int tryReadBatch(long[] routingKeys, Row<?>[] rows, ReadStatus[] statuses, int rowCount) {
    return localReads.tryReadBatch(routingKeys, rows, statuses, rowCount);
  }

  @Override
  public <T> RowHandle<T> newRowHandle(Table<T> table, long routingKey, long key) {
    node.getContext().getDeclarationGate().requireDeclared(table);
    return new BoundRow<>(this, routingKey, table.newRow().setKey(key));
  }

  @Override
  public <T> RowHandle<T> newRowHandle(Table<T> table, long routingKey, String key) {
    node.getContext().getDeclarationGate().requireDeclared(table);
    return new BoundRow<>(this, routingKey, table.newRow().setKey(key));
  }

  @Override
  public ScanResult scan(long routingKey, Table<?>... tables) {
    node.requireDeclared(tables);
    return scanner.scan(getPartitionId(routingKey), OptionalLong.of(routingKey), tables);
  }

  @Override
  public ScanResult scanPartition(int partitionId, Table<?>... tables) {
    node.requireDeclared(tables);
    return scanner.scan(partitionId, OptionalLong.empty(), tables);
  }

  @Override
  public <T> void scanTable(Table<T> table, RowHandler<T> handler) {
    for (int partitionId = 0; partitionId < config.getPartitionCount(); partitionId++) {
      scanPartition(partitionId, table).forEachRow(table, handler);
    }
  }

  @Override
  public <T> Subscription<T> subscribe(Table<T> table, long routingKey, int bufferSize) {
    return node.getListenerAgent().subscribe(table, OptionalLong.of(routingKey), bufferSize);
  }

  @Override
  public <T> Subscription<T> subscribeToTable(Table<T> table, int bufferSize) {
    return node.getListenerAgent().subscribe(table, OptionalLong.empty(), bufferSize);
  }

  @Override
  public boolean awaitVersion(VersionToken token) {
    return scanner.awaitVersion(token);
  }

  @Override
  public boolean isCallable(Processor<?, ?> processor) {
    return node.getUpdateAgent().isCallable(processor);
  }

  @Override
  public <A, R> UpdateResult<R> update(Processor<A, R> processor, long routingKey, A arguments) {
    return submitter.run(updates.createCall(processor, routingKey, arguments));
  }

  @Override
  public <A, R> CompletableFuture<UpdateResult<R>> updateAsync(
      Processor<A, R> processor, long routingKey, A arguments) {
    return submitter.start(updates.createCall(processor, routingKey, arguments));
  }

  @Override
  public <T> UpdateResult<Void> put(Table<T> table, long routingKey, long key, T value) {
    return submitter.run(updates.createPut(routingKey, table.newRow().setKey(key), value));
  }

  @Override
  public <T> UpdateResult<Void> put(Table<T> table, long routingKey, String key, T value) {
    return submitter.run(updates.createPut(routingKey, table.newRow().setKey(key), value));
  }

  @Override
  public <T> CompletableFuture<UpdateResult<Void>> putAsync(
      Table<T> table, long routingKey, long key, T value) {
    return submitter.start(updates.createPut(routingKey, table.newRow().setKey(key), value));
  }

  @Override
  public <T> CompletableFuture<UpdateResult<Void>> putAsync(
      Table<T> table, long routingKey, String key, T value) {
    return submitter.start(updates.createPut(routingKey, table.newRow().setKey(key), value));
  }

  @Override
  public UpdateResult<Void> delete(Table<?> table, long routingKey, long key) {
    return submitter.run(updates.createWrite(routingKey, table.newRow().setKey(key)));
  }

  @Override
  public UpdateResult<Void> delete(Table<?> table, long routingKey, String key) {
    return submitter.run(updates.createWrite(routingKey, table.newRow().setKey(key)));
  }

  @Override
  public CompletableFuture<UpdateResult<Void>> deleteAsync(
      Table<?> table, long routingKey, long key) {
    return submitter.start(updates.createWrite(routingKey, table.newRow().setKey(key)));
  }

  @Override
  public CompletableFuture<UpdateResult<Void>> deleteAsync(
      Table<?> table, long routingKey, String key) {
    return submitter.start(updates.createWrite(routingKey, table.newRow().setKey(key)));
  }

  @Override
  public UpdateSession openSession(int maxInFlight) {
    return node.openSession(maxInFlight);
  }

  @Override
  public GridConfig getConfig() {
    return config;
  }

  @Override
  public int getPartitionId(long routingKey) {
    return node.getPartitionId(routingKey);
  }

  @Override
  public void addCloseHook(Runnable hook) {
    closer.addHook(hook);
  }

  @Override
  public long getClusterValue(String name) {
    return node.getClusterAgent().getCatalog().getClusterValue(name).value();
  }

  @Override
  public boolean compareAndSetClusterValue(String name, long expectedValue, long newValue) {
    return ClusterValueWriter.compareAndSet(
        this,
        node.getClusterAgent(),
        CatalogChange.setClusterValue(name, newValue, ClusterValueWriter.createWriteId()),
        expectedValue,
        config.getUpdateTimeout());
  }

  @Override
  public long getLossEpoch() {
    return node.getLossEpoch();
  }

  @Override
  public ClusterStatus getClusterStatus() {
    return node.getClusterAgent().getStatus();
  }

  @Override
  public MemberStatistics getStatistics() {
    return statistics.getStatistics();
  }

  @Override
  public CompletableFuture<TerminationCause> getTermination() {
    return watchdog.getTermination().createFuture();
  }

  @Override
  public void close() {
    GuardedThread.checkCallingThread();
    closer.close();
  }

  /** Stops at once and hands nothing over. To the cluster, this is a crash. */
  public void halt() {
    watchdog.stopMember();
  }

  private static GridException createJoinError(
      GridConfig config, @Nullable String error, @Nullable Throwable cause) {
    return new GridException(
        "could not join cluster " + config.getClusterName() + ": " + error, cause);
  }

  private String describeJoinTimeout() {
    return "join_timeout=%s has passed with %d of %d partitions readable; %s"
        .formatted(
            config.getJoinTimeout(),
            node.getStatistics().readablePartitionCount(),
            config.getPartitionCount(),
            node.isRestoring()
                ? "the cluster opens once 'stategrid init --from-backup' has finished"
                : node.getClusterAgent().describeJoinProgress());
  }

  private <T> ReadResult<T> get(long routingKey, RecordBuffer<T> buffer) {
    ReadStatus status = localReads.tryRead(routingKey, buffer.getRow());
    if (status == ReadStatus.STALE) {
      status = read(routingKey, buffer.getRow());
    }
    boolean isPresent = status == ReadStatus.PRESENT;
    T value = isPresent ? buffer.decodeRecord() : null;
    long version = isPresent ? buffer.getData().getVersion() : 0;
    buffer.release();
    return new ReadResult<>(status, value, version);
  }
}
