package io.stategrid.benchmarks.peers.adapter;

import io.stategrid.ClusterStatus;
import io.stategrid.Completion;
import io.stategrid.CompletionHandler;
import io.stategrid.Durability;
import io.stategrid.Grid;
import io.stategrid.GridAdmin;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.LongField;
import io.stategrid.MemberInfo;
import io.stategrid.MemberStatistics;
import io.stategrid.Outcome;
import io.stategrid.PartitionInfo;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.Table;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.internal.platform.ThreadPinner;
import io.stategrid.internal.platform.ThreadScheduling;
import io.stategrid.risk.RiskModel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A StateGrid member that uses only the public API. Each key is its own routing key. */
public final class StateGridAdapter implements GridAdapter {
  /** The 48-byte value. */
  public record Position(
      long counter, long quantity, long exposure, long limit, long price, long book) {}

  /** The argument of an increment (the amount), and its result (the new counter). */
  public record Count(long value) {}

  private static final int BASE_PORT = 7400;
  private static final int INSERT_WINDOW = 16384;
  private static final long POLL_INTERVAL_NS = 100_000;
  private static final Table<Position> POSITIONS = Table.of("positions", Position.class);
  private static final LongField<Position> COUNTER = getField("counter");
  private static final LongField<Position> QUANTITY = getField("quantity");
  private static final LongField<Position> EXPOSURE = getField("exposure");
  private static final LongField<Position> LIMIT = getField("limit");
  private static final LongField<Position> PRICE = getField("price");
  private static final LongField<Position> BOOK = getField("book");
  private static final LongField<Count> VALUE = Schema.of(Count.class).getLongField("value");
  private static final Processor<Count, Count> INCREMENT =
      Processor.of("increment", 1, Count.class, Count.class, StateGridAdapter::incrementCounter)
          .withReusedHandles();

  private final MemberSpec spec;
  private final Grid grid;
  private final List<Integer> cores = ThreadScheduling.getAllowedCores();

  StateGridAdapter(MemberSpec spec) {
    this.spec = spec;
    int index = spec.memberIndex();
    GridConfig.Builder builder =
        GridConfig.builder()
            .setClusterName("benchmark")
            .setHostName("host-" + index / spec.membersPerHost())
            .setBindAddress(getAddress(index))
            .setDataDirectory(Path.of(spec.dataDirectory(), "member-" + index))
            .setSharedMemoryDirectory(Path.of(spec.sharedMemoryDirectory()))
            .setInitialHostCount(Math.ceilDiv(spec.memberCount(), spec.membersPerHost()))
            .setDurability(Durability.PROCESS_CRASH) // All members share one disk.
            .setPollWhenPinned(cores.size() >= 2 * spec.memberCount())
            .addTable(POSITIONS)
            .addProcessor(INCREMENT);
    for (int seedIndex = 0; seedIndex < spec.memberCount(); seedIndex++) {
      builder.addSeed(getAddress(seedIndex));
    }
    if (spec.hasRiskModel()) {
      new RiskModel().registerWith(builder);
    }
    spec.gridSettings().forEach(builder::set);
    GridConfig config = builder.build();
    if (index == 0) {
      Thread.ofPlatform().daemon().start(() -> GridAdmin.createCluster(config));
    }
    grid = Grid.join(config);
  }

  public Grid getGrid() {
    return grid;
  }

  /** Gives the agent a core of its own, as a deployment would, if every member can have two. */
  private void placeThreads() {
    if (cores.size() < 2 * spec.memberCount()) {
      return;
    }
    ThreadPinner pinner = new ThreadPinner(cores.subList(spec.memberCount(), cores.size()));
    pinner.pinNewThreads((_, _) -> {});
    pinner.pinAgent(List.of(cores.get(spec.memberIndex())));
  }

  @Override
  public boolean isStable() {
    placeThreads();
    ClusterStatus status = grid.getClusterStatus();
    Map<Long, Long> primaryCounts =
        status.partitions().stream()
            .collect(Collectors.groupingBy(PartitionInfo::primaryMemberId, Collectors.counting()));
    IntSummaryStatistics balance =
        primaryCounts.values().stream().mapToInt(Long::intValue).summaryStatistics();
    int hostCount = Math.ceilDiv(spec.memberCount(), spec.membersPerHost());
    return status.members().stream().filter(MemberInfo::isUp).count() >= spec.memberCount()
        && status.partitions().stream().allMatch(p -> p.isActive() && p.hasAllBackups())
        && primaryCounts.size() >= Math.min(hostCount, status.partitions().size())
        && balance.getMax() <= 2 * balance.getMin();
  }

  @Override
  public void insertKeys(Stream<Set<Long>> batches) {
    Row<Position> row = POSITIONS.newRow();
    CompletionHandler handler =
        completion -> {
          if (completion.getOutcome() != Outcome.APPLIED) {
            long key = completion.getCorrelationId();
            throw new GridException(
                "the put of key=%d ended as %s in partition=%s with statistics=%s"
                    .formatted(
                        key,
                        completion.getOutcome(),
                        grid.getClusterStatus().partitions().get(grid.getPartitionId(key)),
                        grid.getStatistics()));
          }
        };
    try (UpdateSession session = grid.openSession(INSERT_WINDOW)) {
      batches
          .flatMap(Set::stream)
          .forEach(key -> {
            writeFields(row.setKey(key), 0);
            while (!session.tryPut(key, row, key)) {
              pollOrSleep(session, handler);
            }
          });
      while (session.getInFlightCount() > 0) {
        pollOrSleep(session, handler);
      }
    }
  }

  @Override
  public Updater openUpdater(int window, Updater.Listener listener) {
    return new SessionUpdater(grid.openSession(window), listener);
  }

  @Override
  public Reader openReader() {
    Row<Position> row = POSITIONS.newRow();
    return new Reader() {
      @Override
      public long readCounter(int key) {
        ReadStatus status = grid.tryRead(key, row.setKey(key));
        return status == ReadStatus.STALE ? STALE : getCounter(status, row);
      }

      @Override
      public CompletableFuture<Long> forwardRead(int key) {
        Row<Position> forwardedRow = POSITIONS.newRow().setKey(key);
        return grid.readAsync(key, forwardedRow)
            .thenApply(status ->
                status == ReadStatus.UNAVAILABLE ? STALE : getCounter(status, forwardedRow));
      }
    };
  }

  @Override
  public Map<Long, Long> readCounters(Set<Long> keys) {
    Map<Long, Long> counters = new HashMap<>();
    Row<Position> row = POSITIONS.newRow();
    for (long key : keys) {
      ReadStatus status = grid.read(key, row.setKey(key));
      if (status != ReadStatus.ABSENT) {
        counters.put(key, getCounter(status, row));
      }
    }
    return counters;
  }

  @Override
  public boolean isPrimary(long key) {
    ClusterStatus status = grid.getClusterStatus();
    return status.partitions().get(grid.getPartitionId(key)).primaryMemberId()
        == status.localMemberId();
  }

  @Override
  public MemberStatistics getStatistics() {
    return grid.getStatistics();
  }

  private static LongField<Position> getField(String name) {
    return POSITIONS.getSchema().getLongField(name);
  }

  private static String getAddress(int memberIndex) {
    return "127.0.0.1:" + (BASE_PORT + memberIndex);
  }

  private static void incrementCounter(
      ProcessorContext context, Value<Count> arguments, Value<Count> result) {
    Row<Position> row = context.getRow(POSITIONS, context.getRoutingKey());
    long counter = row.getLong(COUNTER) + arguments.getLong(VALUE);
    writeFields(row, counter);
    result.setLong(VALUE, counter);
  }

  private static void writeFields(Row<Position> row, long counter) {
    long quantity = PeerValue.PAYLOAD_BASE + counter;
    row.setLong(COUNTER, counter);
    row.setLong(QUANTITY, quantity);
    row.setLong(EXPOSURE, quantity + 1);
    row.setLong(LIMIT, quantity + 2);
    row.setLong(PRICE, quantity + 3);
    row.setLong(BOOK, quantity + 4);
  }

  /** Returns the counter of a row that was read, after checking that it is present and not torn. */
  private static long getCounter(ReadStatus status, Row<Position> row) {
    if (status != ReadStatus.PRESENT) {
      throw new GridException("status=" + status + " must be PRESENT");
    }
    long counter = row.getLong(COUNTER);
    if (row.getLong(BOOK) != PeerValue.PAYLOAD_BASE + counter + 4) {
      throw new GridException("the fields of row=" + row.get() + " are from different versions");
    }
    return counter;
  }

  private static void pollOrSleep(UpdateSession session, CompletionHandler handler) {
    if (session.poll(handler) == 0) {
      LockSupport.parkNanos(POLL_INTERVAL_NS);
    }
  }

  /** Submits and polls on the caller's thread, which sleeps between polls instead of spinning. */
  private static final class SessionUpdater implements Updater {
    private final UpdateSession session;
    private final Completion completion;
    private final Listener listener;
    private final Value<Count> arguments = INCREMENT.getArgumentSchema().newValue();
    private final Value<Count> result = INCREMENT.getResultSchema().newValue();

    SessionUpdater(UpdateSession session, Listener listener) {
      this.session = session;
      this.listener = listener;
      completion = session.newCompletion();
      arguments.setLong(VALUE, 1);
    }

    @Override
    public boolean trySubmit(int key, long correlationId) {
      return session.trySubmit(INCREMENT, key, arguments, correlationId);
    }

    @Override
    public int poll() {
      int count = 0;
      for (; session.poll(completion); count++) {
        reportCompletion();
      }
      return count;
    }

    private void reportCompletion() {
      Outcome outcome = completion.getOutcome();
      if (outcome == Outcome.APPLIED) {
        completion.copyResultTo(result);
        listener.onAcknowledgement(completion.getCorrelationId(), result.getLong(VALUE));
      } else {
        listener.onFailure(
            completion.getCorrelationId(),
            outcome == Outcome.UNKNOWN,
            outcome + ": " + completion.getError());
      }
    }

    @Override
    public void idleUntil(long deadlineNs) {
      LockSupport.parkNanos(Math.min(POLL_INTERVAL_NS, deadlineNs - System.nanoTime()));
    }

    @Override
    public void awaitCapacity() {
      LockSupport.parkNanos(POLL_INTERVAL_NS);
    }

    @Override
    public int getInFlightCount() {
      return session.getInFlightCount();
    }

    @Override
    public void close() {
      session.close();
    }
  }
}
