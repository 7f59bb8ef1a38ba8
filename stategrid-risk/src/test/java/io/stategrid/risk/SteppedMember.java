package io.stategrid.risk;

import io.stategrid.ClusterStatus;
import io.stategrid.Completion;
import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.MemberInfo;
import io.stategrid.Outcome;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.TerminationCause;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.risk.AllowanceProcessors.Reply;
import io.stategrid.risk.AllowanceProcessors.Report;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * A process with an {@link OrderChecker} on an {@link InMemoryCluster}. Its clock advances only in
 * {@link #advanceTime} and in the checker's waits, and its allowance thread runs only then.
 */
final class SteppedMember implements Timer, AutoCloseable {
  private record SentReport(long book, Report report) {}

  private record LaggingCopy(BookTotalRows totals, long endNs) {}

  final OrderChecker checker;
  final Set<Long> staleKeys = new HashSet<>();

  /** Whether the allowance thread does not run. */
  boolean isPaused;

  /** Whether its reports wait in the network. */
  boolean isIsolated;

  /** Whether it has yet to learn of the accepted losses. */
  boolean lacksLossEpoch;

  /** The other members that it knows to be up. */
  final Set<Long> upMemberIds = new HashSet<>();

  /** Runs before the owner applies a report. */
  Consumer<Report> reportListener = _ -> {};

  private final Grid cluster;
  private final GridConfig config;
  private final long startWallTimeMs;
  private final Queue<SentReport> sentReports = new ArrayDeque<>();
  private final Map<Long, LaggingCopy> laggingCopies = new HashMap<>();
  private final CompletableFuture<TerminationCause> termination = new CompletableFuture<>();
  private final Semaphore agentPermit = new Semaphore(0);
  private final Semaphore testPermit = new Semaphore(0);
  private Thread agent;
  private long wakeUpTimeNs;
  private long timeNs;
  private long completedBook;
  private UpdateResult<Reply> completedResult;

  SteppedMember(Grid cluster, Duration maxStaleness, long id) {
    this.cluster = cluster;
    config =
        GridConfig.builder()
            .setDataDirectory(Path.of("unused"))
            .setMaxStaleness(maxStaleness)
            .build();
    startWallTimeMs = MarkClock.readClock(cluster, Firm.KEY).wallTimeMs();
    Grid grid =
        createProxy(
            Grid.class,
            (_, method, arguments) -> {
              Object result = callMethod(method.getName(), arguments);
              try {
                return result != null ? result : method.invoke(cluster, arguments);
              } catch (InvocationTargetException exception) {
                throw exception.getCause();
              }
            });
    checker = new OrderChecker(grid, this, id << Integer.SIZE);
  }

  void advanceTime(Duration duration) {
    parkThread(duration.toNanos());
  }

  /** Hides the book's next updates for as long as {@code max_staleness} allows. */
  void delayCopy(long book) {
    BookTotalRows totals = new BookTotalRows();
    cluster.read(book, totals.rows);
    laggingCopies.put(book, new LaggingCopy(totals, timeNs + config.getMaxStaleness().toNanos()));
  }

  @Override
  public long getTimeNs() {
    return timeNs;
  }

  @Override
  public long getWallTimeMs() {
    return startWallTimeMs + timeNs / 1_000_000;
  }

  @Override
  public void parkThread(long durationNs) {
    long endNs = timeNs + durationNs;
    if (Thread.currentThread().equals(agent)) {
      wakeUpTimeNs = endNs;
      testPermit.release();
      agentPermit.acquireUninterruptibly();
      return;
    }
    while (agent != null && !isPaused && wakeUpTimeNs <= endNs) {
      timeNs = Math.max(timeNs, wakeUpTimeNs);
      agentPermit.release();
      testPermit.acquireUninterruptibly();
    }
    timeNs = endNs;
  }

  @Override
  public void scheduleTask(long delayNs, Runnable task) {
    throw new AssertionError("no blocking update meets a fault");
  }

  @Override
  public void startThread(String name, Runnable task) {
    wakeUpTimeNs = timeNs;
    agent =
        Thread.startVirtualThread(() -> {
          agentPermit.acquireUninterruptibly();
          try {
            task.run();
          } finally {
            agent = null;
            testPermit.release();
          }
        });
  }

  /** Ends the process as a crash does: it sends nothing more. */
  @Override
  public void close() {
    termination.cancel(false);
    isPaused = false;
    isIsolated = true;
    advanceTime(Duration.ofSeconds(2));
  }

  /** Returns null for a call that the cluster answers. */
  private Object callMethod(String name, Object[] arguments) {
    return switch (name) {
      case "getConfig" -> config;
      case "getTermination" -> termination;
      case "getLossEpoch" -> lacksLossEpoch ? 0L : null;
      case "getClusterStatus" ->
          new ClusterStatus(
              0,
              0,
              upMemberIds.stream()
                  .map(id ->
                      new MemberInfo(id, "host", new InetSocketAddress(0), true, false, false))
                  .toList(),
              List.of());
      case "openSession" -> createSession();
      case "tryRead" -> readRows((long) arguments[0], (Row<?>[]) arguments[1]);
      case "tryReadBatch" ->
          readBatch(
              (long[]) arguments[0],
              (Row<?>[]) arguments[1],
              (ReadStatus[]) arguments[2],
              (int) arguments[3]);
      default -> null;
    };
  }

  private int readBatch(long[] routingKeys, Row<?>[] rows, ReadStatus[] statuses, int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      statuses[index] = readRows(routingKeys[index], rows[index]);
    }
    return (int) Arrays.stream(statuses, 0, rowCount).filter(ReadStatus.STALE::equals).count();
  }

  private ReadStatus readRows(long routingKey, Row<?>... rows) {
    if (staleKeys.contains(routingKey)) {
      return ReadStatus.STALE;
    }
    ReadStatus status = cluster.read(routingKey, rows);
    LaggingCopy copy = laggingCopies.get(routingKey);
    if (copy != null && timeNs < copy.endNs()) {
      for (Row<?> row : rows) {
        Arrays.stream(copy.totals().rows)
            .filter(source -> source.getTable().equals(row.getTable()))
            .forEach(source -> copyRow(source, row));
      }
    }
    return status;
  }

  private static <T> void copyRow(Row<?> source, Row<T> target) {
    target.set(target.getTable().getSchema().getRecordType().cast(source.get()));
  }

  private UpdateSession createSession() {
    return createProxy(
        UpdateSession.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "newCompletion" -> createCompletion();
              case "trySubmit" ->
                  sentReports.add(
                      new SentReport(
                          (long) arguments[1], (Report) ((Value<?>) arguments[2]).get()));
              case "poll" -> applyNextReport();
              case "close" -> null;
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  private boolean applyNextReport() {
    SentReport sent = isIsolated ? null : sentReports.poll();
    if (sent != null) {
      reportListener.accept(sent.report());
      completedBook = sent.book();
      completedResult = cluster.update(AllowanceProcessors.REPORT, sent.book(), sent.report());
    }
    return sent != null;
  }

  private Completion createCompletion() {
    return new Completion() {
      @Override
      public long getCorrelationId() {
        return completedBook;
      }

      @Override
      public Outcome getOutcome() {
        return completedResult.outcome();
      }

      @Override
      public long getVersion() {
        return completedResult.version();
      }

      @Override
      public boolean hasResult() {
        return completedResult.value() != null;
      }

      @Override
      @SuppressWarnings("unchecked") // The session carries only reports.
      public <R> void copyResultTo(Value<R> target) {
        target.set((R) completedResult.value());
      }

      @Override
      public String getError() {
        return completedResult.error();
      }
    };
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
