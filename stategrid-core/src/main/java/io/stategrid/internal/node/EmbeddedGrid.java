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
import io.stategrid.RowHandler;
import io.stategrid.ScanResult;
import io.stategrid.Subscription;
import io.stategrid.Table;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import io.stategrid.VersionToken;
import io.stategrid.internal.caller.GuardedThread;
import io.stategrid.internal.cluster.ClusterAgent;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.Platforms;
import io.stategrid.internal.platform.StartupThread;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** The {@link Grid} of an application: a {@link Node}, its thread, and the convenient API. */
public final class EmbeddedGrid implements Grid {
  private static final long POLL_INTERVAL_NS = 2_000_000;

  private final GridConfig config;
  private final Node node;
  private final AgentThread agent;
  private final FutureUpdates updates;
  private final BlockingScanner scanner;
  private final Object closeLock = new Object();
  private final CallbackExecutor callbacks = new CallbackExecutor();

  private EmbeddedGrid(GridConfig config, Node node, FailureLatch failureLatch) {
    this.config = config;
    this.node = node;
    agent = new AgentThread(node, callbacks, failureLatch);
    scanner = new BlockingScanner(config, node.getLocalReader(), agent::isAlive);
    updates = new FutureUpdates(node.getUpdateAgent(), callbacks, config.getUpdateTimeout());
  }

  /** Implements {@link Grid#join}. */
  public static EmbeddedGrid join(GridConfig config) {
    return join(config, Platforms.openNative(config));
  }

  /** Joins on {@code platform}, which the member then owns, and waits until it can read. */
  public static EmbeddedGrid join(GridConfig config, Platform platform) {
    EmbeddedGrid grid = start(config, platform);
    try {
      grid.awaitReady();
      return grid;
    } catch (RuntimeException exception) {
      grid.halt();
      throw exception;
    }
  }

  /** Starts a member without waiting for its admission. */
  public static EmbeddedGrid start(GridConfig config, Platform platform) {
    return StartupThread.runTask(() -> startThreads(config, platform));
  }

  private static EmbeddedGrid startThreads(GridConfig config, Platform platform) {
    Node node;
    try {
      node = new Node(config, platform);
    } catch (RuntimeException exception) {
      platform.endpoint().close();
      platform.resolver().close();
      platform.rings().close();
      platform.disk().close();
      throw exception;
    }
    EmbeddedGrid grid = new EmbeddedGrid(config, node, platform.failureLatch());
    grid.agent.start();
    return grid;
  }

  /** Waits until every partition is readable, for at most the join timeout. */
  public void awaitReady() {
    ClusterAgent cluster = node.getClusterAgent();
    boolean hasEnded =
        waitUntil(() -> node.isReady() || cluster.getJoinError() != null, config.getJoinTimeout());
    String error = agent.call(hasEnded ? cluster::getJoinError : this::describeJoinTimeout);
    if (error != null) {
      throw new GridException("could not join cluster " + config.getClusterName() + ": " + error);
    }
  }

  /** See {@link ClusterAgent#requestCreation}; the caller must have started all members itself. */
  public void requestCreation() {
    node.getClusterAgent().requestCreation(0);
  }

  public boolean isRunning() {
    return agent.isAlive();
  }

  /** Returns whether this member can never join, so that {@link #awaitReady} fails for good. */
  public boolean isRefused() {
    return node.getClusterAgent().getJoinError() != null;
  }

  @Override
  public <T> ReadResult<T> get(Table<T> table, long routingKey, long key) {
    return get(routingKey, table.newRow().setKey(key));
  }

  @Override
  public <T> ReadResult<T> get(Table<T> table, long routingKey, String key) {
    return get(routingKey, table.newRow().setKey(key));
  }

  @Override
  public ReadStatus read(long routingKey, Row<?>... rows) {
    ReadStatus status = node.tryRead(routingKey, rows);
    try {
      // No callback can be attached to this future, so the agent may complete it.
      return status == ReadStatus.STALE ? node.forwardRead(routingKey, rows).join() : status;
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof GridException cause ? cause : exception;
    }
  }

  @Override
  public CompletableFuture<ReadStatus> readAsync(long routingKey, Row<?>... rows) {
    ReadStatus status = node.tryRead(routingKey, rows);
    return status == ReadStatus.STALE
        ? node.forwardRead(routingKey, rows, callbacks)
        : CompletableFuture.completedFuture(status);
  }

  @Override
  public ReadStatus tryRead(long routingKey, Row<?> row) {
    return node.tryRead(routingKey, row);
  }

  @Override
  public ReadStatus tryRead(long routingKey, Row<?>[] rows) {
    return node.tryRead(routingKey, rows);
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
    GuardedThread.checkCallingThread();
    return node.getListenerAgent().awaitVersion(token).join();
  }

  @Override
  public boolean isCallable(Processor<?, ?> processor) {
    return node.getUpdateAgent().isCallable(processor);
  }

  @Override
  public <A, R> UpdateResult<R> update(Processor<A, R> processor, long routingKey, A arguments) {
    return updates.createCall(processor, routingKey, arguments).run();
  }

  @Override
  public <A, R> CompletableFuture<UpdateResult<R>> updateAsync(
      Processor<A, R> processor, long routingKey, A arguments) {
    return updates.createCall(processor, routingKey, arguments).start();
  }

  @Override
  public <T> UpdateResult<Void> put(Table<T> table, long routingKey, long key, T value) {
    return updates.createPut(routingKey, table.newRow().setKey(key), value).run();
  }

  @Override
  public <T> UpdateResult<Void> put(Table<T> table, long routingKey, String key, T value) {
    return updates.createPut(routingKey, table.newRow().setKey(key), value).run();
  }

  @Override
  public <T> CompletableFuture<UpdateResult<Void>> putAsync(
      Table<T> table, long routingKey, long key, T value) {
    return updates.createPut(routingKey, table.newRow().setKey(key), value).start();
  }

  @Override
  public <T> CompletableFuture<UpdateResult<Void>> putAsync(
      Table<T> table, long routingKey, String key, T value) {
    return updates.createPut(routingKey, table.newRow().setKey(key), value).start();
  }

  @Override
  public UpdateResult<Void> delete(Table<?> table, long routingKey, long key) {
    return updates.createWrite(routingKey, table.newRow().setKey(key)).run();
  }

  @Override
  public UpdateResult<Void> delete(Table<?> table, long routingKey, String key) {
    return updates.createWrite(routingKey, table.newRow().setKey(key)).run();
  }

  @Override
  public CompletableFuture<UpdateResult<Void>> deleteAsync(
      Table<?> table, long routingKey, long key) {
    return updates.createWrite(routingKey, table.newRow().setKey(key)).start();
  }

  @Override
  public CompletableFuture<UpdateResult<Void>> deleteAsync(
      Table<?> table, long routingKey, String key) {
    return updates.createWrite(routingKey, table.newRow().setKey(key)).start();
  }

  @Override
  public UpdateSession openSession(int maxInFlight) {
    return node.openSession(maxInFlight);
  }

  @Override
  public int getPartitionId(long routingKey) {
    return node.getPartitionId(routingKey);
  }

  @Override
  public ClusterStatus getClusterStatus() {
    return node.getClusterAgent().getStatus();
  }

  @Override
  public MemberStatistics getStatistics() {
    return agent.call(node::getStatistics);
  }

  @Override
  public CompletableFuture<TerminationCause> getTermination() {
    return agent.getTermination();
  }

  @Override
  public void close() {
    GuardedThread.checkCallingThread();
    synchronized (closeLock) {
      try {
        if (agent.isAlive()) {
          leaveCluster();
        }
      } catch (GridException exception) {
        // A cluster stop closes the node, also while it is leaving.
        if (!node.getClusterAgent().hasStopped()) {
          throw exception;
        }
      } finally {
        halt();
      }
    }
  }

  /** Stops at once and hands nothing over. To the cluster, this is a crash. */
  public void halt() {
    agent.stop();
  }

  /** Lets the updates in flight finish, and then hands over the replicas and the voter role. */
  private void leaveCluster() {
    ClusterAgent cluster = node.getClusterAgent();
    agent.call(() -> {
      node.getUpdateAgent().refuseNewUpdates();
      return true;
    });
    waitUntil(node::hasNoPendingUpdates, config.getLeaveTimeout());
    agent.call(() -> {
      cluster.requestLeave();
      return true;
    });
    waitUntil(() -> cluster.hasLeft() || cluster.hasStopped(), config.getLeaveTimeout());
  }

  /** Evaluates {@code condition} on the agent thread until it holds or the timeout passes. */
  private boolean waitUntil(Supplier<Boolean> condition, Duration timeout) {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (!agent.call(condition)) {
      if (System.nanoTime() - deadlineNs > 0) {
        return false;
      }
      LockSupport.parkNanos(POLL_INTERVAL_NS);
    }
    return true;
  }

  private String describeJoinTimeout() {
    return "join_timeout=%s has passed with %d of %d partitions readable; %s"
        .formatted(
            config.getJoinTimeout(),
            node.getStatistics().readablePartitionCount(),
            config.getPartitionCount(),
            node.getClusterAgent().describeJoinProgress());
  }

  private <T> ReadResult<T> get(long routingKey, Row<T> row) {
    ReadStatus status = node.tryRead(routingKey, row);
    if (status == ReadStatus.STALE) {
      status = read(routingKey, row);
    }
    return status == ReadStatus.PRESENT
        ? new ReadResult<>(status, row.get(), row.getVersion())
        : new ReadResult<>(status, null, 0);
  }
}
