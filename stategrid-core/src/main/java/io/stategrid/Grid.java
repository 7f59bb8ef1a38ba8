package io.stategrid;

import io.stategrid.internal.node.EmbeddedGrid;
import java.util.concurrent.CompletableFuture;

/**
 * This process's member of a cluster. Thread-safe.
 *
 * <p>Reads never go backwards, include this process's acknowledged updates, and are at most {@link
 * GridConfig#getMaxStaleness} behind the primary. Updates are retried until {@link
 * GridConfig#getUpdateTimeout} and take effect at most once.
 *
 * <p>Every wait ends at its timeout, or up to 0.4 s later if the member is blocked, and at an
 * interrupt, whose flag stays set. Those of {@link #join} and {@link #close} last while they make
 * progress, and can end 1.2 s late. An update then ends as {@code NOT_APPLIED} if it can be
 * withdrawn and otherwise as {@code UNKNOWN}, a read as {@code UNAVAILABLE}, and a scan with a
 * {@link GridException}.
 *
 * <p>Arguments are copied before a call returns. The callbacks of futures may block and may call
 * the grid. They have the context class loader of the thread that called {@link #join}.
 */
public interface Grid extends AutoCloseable {
  /**
   * Starts a member in this process, and waits until it can read every partition.
   *
   * @throws GridException if the cluster refuses it, or {@link GridConfig#getJoinTimeout} passes
   */
  static Grid join(GridConfig config) {
    return EmbeddedGrid.join(config);
  }

  /** Reads a row from the local copy, or else from the primary within the read timeout. */
  <T> ReadResult<T> get(Table<T> table, long routingKey, long key);

  /** Reads a row with a string key, as {@link #get(Table, long, long)} does. */
  <T> ReadResult<T> get(Table<T> table, long routingKey, String key);

  /**
   * Fills in {@code rows}, whose keys are set, at one version. Blocks only if the local copy cannot
   * answer at once.
   *
   * @return {@code PRESENT} if any row {@linkplain Row#exists exists}, {@code ABSENT} if none does,
   *     or {@code UNAVAILABLE}, after which the rows have no content, as after {@code STALE}
   * @throws IllegalArgumentException for more than 200 rows, unless this member copies them all
   * @throws GridException for more than about 60,000 bytes, unless this member copies them all
   */
  ReadStatus read(long routingKey, Row<?>... rows);

  /**
   * Reads as {@link #read} does. The rows belong to the grid until the future completes in any way,
   * including a timeout or a cancellation. If one is changed before that, the future fails with an
   * {@link IllegalStateException}. It never blocks, so beyond {@link
   * GridConfig#getMaxForwardedReads} it ends as {@code UNAVAILABLE}, where {@link #read} waits.
   */
  CompletableFuture<ReadStatus> readAsync(long routingKey, Row<?>... rows);

  /**
   * Fills in {@code row}, whose key is set, from the local copy. Never blocks or allocates.
   *
   * @return {@code PRESENT}, {@code ABSENT}, or {@code STALE} if freshness is unproven. The row
   *     then has no content: until it is read or set again, its accessors throw.
   */
  ReadStatus tryRead(long routingKey, Row<?> row);

  /** Fills in several rows at one version, as {@link #tryRead(long, Row)} does. */
  ReadStatus tryRead(long routingKey, Row<?>[] rows);

  /**
   * Fills in the first {@code rowCount} of {@code rows}, each as {@link #tryRead(long, Row)} does
   * with the routing key at the same index, and stores each row's status in {@code statuses}. It
   * takes less time for each row, because their cache misses overlap. Never blocks or allocates.
   *
   * <p>Adjacent rows with the same routing key are read at one version, or are all {@code STALE}.
   * Other rows are independent reads. Staleness counts from the start of the call.
   *
   * @return the number of rows whose status is {@code STALE}
   * @throws IllegalArgumentException if {@code rowCount} is negative or exceeds the length of an
   *     array, or the same {@code Row} object occurs twice
   */
  int tryReadBatch(long[] routingKeys, Row<?>[] rows, ReadStatus[] statuses, int rowCount);

  /**
   * Creates a handle to one row, which need not exist. The handle is absent until it has been read.
   *
   * @throws IllegalArgumentException if {@code table} is not declared
   */
  <T> RowHandle<T> newRowHandle(Table<T> table, long routingKey, long key);

  /** Creates a handle with a string key, as {@link #newRowHandle(Table, long, long)} does. */
  <T> RowHandle<T> newRowHandle(Table<T> table, long routingKey, String key);

  /**
   * Copies the rows that {@code tables} have under {@code routingKey} from the local copy, at one
   * version and as fresh as a read. It takes time in proportion to the partition's size.
   *
   * @throws IllegalArgumentException if this member does not copy one of the tables
   * @throws GridException if the copy is not fresh within the read timeout
   */
  ScanResult scan(long routingKey, Table<?>... tables);

  /** Copies the rows that {@code tables} have in one partition, as {@link #scan} does. */
  ScanResult scanPartition(int partitionId, Table<?>... tables);

  /** Passes every row of {@code table} to {@code handler}: {@link #scanPartition} for each id. */
  <T> void scanTable(Table<T> table, RowHandler<T> handler);

  /**
   * Subscribes to the rows of {@code table} under {@code routingKey}. Close the subscription.
   *
   * @param bufferSize in bytes, at least {@link Subscription#MIN_BUFFER_SIZE}; it is rounded up to
   *     a power of two
   * @throws IllegalArgumentException if this member does not copy the table
   * @throws GridException if this member has 4,096 subscriptions, or the JVM has no direct memory
   *     left for the buffer
   */
  <T> Subscription<T> subscribe(Table<T> table, long routingKey, int bufferSize);

  /** Subscribes to all rows of {@code table}, as {@link #subscribe} does. */
  <T> Subscription<T> subscribeToTable(Table<T> table, int bufferSize);

  /**
   * Waits until every later read and scan of the token's routing key in this process includes its
   * version. Returns false if the read timeout passes first, the thread is interrupted, or the
   * member closes.
   */
  boolean awaitVersion(VersionToken token);

  /**
   * Returns whether every member that may own partitions has registered {@code processor}, as far
   * as this member knows. Until then its updates end as {@code NOT_APPLIED}.
   */
  boolean isCallable(Processor<?, ?> processor);

  /** Executes {@code processor} on the primary of {@code routingKey} and waits for the outcome. */
  <A, R> UpdateResult<R> update(Processor<A, R> processor, long routingKey, A arguments);

  /**
   * Submits {@link #update} without waiting for the outcome. While 16,384 updates outside sessions
   * are in flight, or 32,768 futures are incomplete or in their callbacks, every such submission
   * waits for one to end, up to the update timeout.
   */
  <A, R> CompletableFuture<UpdateResult<R>> updateAsync(
      Processor<A, R> processor, long routingKey, A arguments);

  /** Creates or replaces a whole row, and waits for the outcome. */
  <T> UpdateResult<Void> put(Table<T> table, long routingKey, long key, T value);

  /** Creates or replaces a whole row with a string key, and waits for the outcome. */
  <T> UpdateResult<Void> put(Table<T> table, long routingKey, String key, T value);

  /** Submits a put without waiting for the outcome. */
  <T> CompletableFuture<UpdateResult<Void>> putAsync(
      Table<T> table, long routingKey, long key, T value);

  /** Submits a put with a string key without waiting for the outcome. */
  <T> CompletableFuture<UpdateResult<Void>> putAsync(
      Table<T> table, long routingKey, String key, T value);

  /** Deletes a row if it exists, and waits for the outcome. */
  UpdateResult<Void> delete(Table<?> table, long routingKey, long key);

  /** Deletes a row with a string key if it exists, and waits for the outcome. */
  UpdateResult<Void> delete(Table<?> table, long routingKey, String key);

  /** Submits a delete without waiting for the outcome. */
  CompletableFuture<UpdateResult<Void>> deleteAsync(Table<?> table, long routingKey, long key);

  /** Submits a delete with a string key without waiting for the outcome. */
  CompletableFuture<UpdateResult<Void>> deleteAsync(Table<?> table, long routingKey, String key);

  /** Opens a session that applies back pressure at {@code maxInFlight} unpolled updates. */
  UpdateSession openSession(int maxInFlight);

  /** Returns the settings with which this member has joined. */
  GridConfig getConfig();

  /** Returns the partition that holds the rows of {@code routingKey}. */
  int getPartitionId(long routingKey);

  /**
   * Returns a cluster value as this member last learned it, or 0. Every processor can {@linkplain
   * ProcessorContext#getClusterValue read} it under any routing key. The voters store it with the
   * catalog, so it suits only rare changes. A restored cluster has none.
   */
  long getClusterValue(String name);

  /**
   * Sets a cluster value if it is {@code expectedValue}. Other members learn it within
   * milliseconds, or once they reach the coordinator.
   *
   * @return true if this call has committed {@code newValue}. False changes nothing, and means that
   *     this member has learned another value, which may be outdated: read it again, and repeat.
   * @throws GridException if the outcome is unknown, as when no coordinator has confirmed it within
   *     the update timeout
   * @throws IllegalArgumentException unless {@code name} has 1 to 100 characters, and is one of at
   *     most 64 names
   */
  boolean compareAndSetClusterValue(String name, long expectedValue, long newValue);

  /**
   * Returns the {@link ProcessorContext#getLossEpoch} as this member last learned it. It neither
   * waits nor allocates.
   */
  long getLossEpoch();

  /** Returns the members and partitions as this member last learned them. */
  ClusterStatus getClusterStatus();

  /**
   * Returns this member's figures. If its agent thread has been blocked for a second, they show no
   * partition as served or readable, and the problem {@link MemberProblem.Kind#AGENT_BLOCKED}.
   *
   * @throws GridException if the member has stopped, or the wait is interrupted
   */
  MemberStatistics getStatistics();

  /**
   * Returns a future that completes once this member has stopped and closed its files. From then
   * on, it answers no read and applies no update; to continue, join again. Only a {@code FAILED}
   * member whose agent thread is blocked outside a processor may still have its files open. While
   * 1,024 such futures are incomplete, further calls return the last one again.
   */
  CompletableFuture<TerminationCause> getTermination();

  /**
   * Adds a task that {@link #close} runs first, on its own thread, while this member still serves.
   * The task must end within a bounded time, and must not close the member. No other termination
   * runs it.
   */
  void addCloseHook(Runnable hook);

  /**
   * Lets the updates in flight finish, hands over this member's replicas, and leaves the cluster.
   * Each of the two waits ends at the leave timeout, as does that for closing the files, but a
   * handover continues while it makes progress. Later updates end as {@code NOT_APPLIED}. A
   * concurrent call, such as a shutdown hook's, waits for the first one. After an interrupt, the
   * call returns and the member goes on closing; {@link #getTermination} tells when it has.
   */
  @Override
  void close();
}
