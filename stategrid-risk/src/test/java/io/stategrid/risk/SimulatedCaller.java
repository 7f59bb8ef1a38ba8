package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.testkit.simulation.Scheduler;
import io.stategrid.testkit.simulation.SimulatedProcess;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Runs blocking code as a thread of a simulated process, which pauses and dies with it. The code
 * has a real thread, which runs only while the simulation waits for it, so a seed gives one run.
 */
final class SimulatedCaller {
  /** Unwinds the code of a caller whose simulation has ended. */
  private static final class EndError extends Error {
    private static final long serialVersionUID = 1;
  }

  private static final long POLL_INTERVAL_NS = 100_000;
  private static final long IDLE_INTERVAL_NS = 3_600_000_000_000L;
  private static final ThreadLocal<SimulatedCaller> CURRENT = new ThreadLocal<>();

  private final SimulatedProcess process;
  private final Scheduler scheduler;
  private final List<SimulatedCaller> callers;
  private final Semaphore codePermit = new Semaphore(0);
  private final Semaphore simulationPermit = new Semaphore(0);
  private final Thread thread;
  private Supplier<CompletableFuture<?>> nextCall;
  private CompletableFuture<?> pendingCall = CompletableFuture.completedFuture(null);
  private long wakeUpTimeNs;
  private boolean isDone;
  private Throwable failure;

  /** Starts {@code code}, and adds this caller to {@code callers}. */
  SimulatedCaller(
      SimulatedProcess process, Scheduler scheduler, List<SimulatedCaller> callers, Runnable code) {
    this.process = process;
    this.scheduler = scheduler;
    this.callers = callers;
    callers.add(this);
    thread = Thread.ofVirtual().start(() -> runCode(code));
    process.startThread(this::runStep);
  }

  /** Returns the timer of whichever caller uses it. */
  static Timer createTimer() {
    return new Timer() {
      @Override
      public long getTimeNs() {
        return CURRENT.get().scheduler.getNowNs();
      }

      @Override
      public long getWallTimeMs() {
        return getTimeNs() / 1_000_000;
      }

      @Override
      public void parkThread(long durationNs) {
        CURRENT.get().wakeUpTimeNs = getTimeNs() + durationNs;
        CURRENT.get().awaitCall(() -> CompletableFuture.completedFuture(null));
      }

      @Override
      public void scheduleTask(long delayNs, Runnable task) {
        SimulatedCaller parent = CURRENT.get();
        Runnable code =
            () -> {
              parkThread(delayNs);
              task.run();
            };
        parent.awaitCall(() ->
            CompletableFuture.completedFuture(
                new SimulatedCaller(parent.process, parent.scheduler, parent.callers, code)));
      }
    };
  }

  /** Returns the member of whichever caller uses it. */
  @SuppressWarnings("unchecked") // The caller passes the processor's own arguments.
  static Grid createGrid(GridConfig config) {
    return (Grid)
        Proxy.newProxyInstance(
            Grid.class.getClassLoader(),
            new Class<?>[] {Grid.class},
            (_, method, arguments) -> {
              SimulatedCaller caller = CURRENT.get();
              SimulatedProcess process = caller.process;
              return switch (method.getName()) {
                case "getConfig" -> config;
                case "addCloseHook" -> null; // No simulated process closes its member.
                case "getClusterValue" ->
                    process
                        .getNode()
                        .getClusterAgent()
                        .getCatalog()
                        .getClusterValue((String) arguments[0])
                        .value();
                case "compareAndSetClusterValue" ->
                    throw new GridException("no book is unlisted, so none needs the firm's guard");
                case "getTermination" -> new CompletableFuture<>();
                case "getPartitionId" -> process.getClient().getPartitionId((long) arguments[0]);
                case "getLossEpoch" -> process.getNode().getLossEpoch();
                // These do not block, and their callers may hold a monitor.
                case "tryRead" ->
                    process.getClient().tryRead((long) arguments[0], (Row<?>[]) arguments[1]);
                case "tryReadBatch" ->
                    readBatch(
                        process,
                        (long[]) arguments[0],
                        (Row<?>[]) arguments[1],
                        (ReadStatus[]) arguments[2],
                        (int) arguments[3]);
                case "openSession" -> process.getNode().openSession((int) arguments[0]);
                case "updateAsync" ->
                    process
                        .getClient()
                        .updateAsync(
                            (Processor<Object, ?>) arguments[0], (long) arguments[1], arguments[2]);
                case "readAsync" ->
                    process.getClient().readAsync((long) arguments[0], (Row<?>[]) arguments[1]);
                case "read" ->
                    caller.awaitCall(() ->
                        process
                            .getClient()
                            .readAsync((long) arguments[0], (Row<?>[]) arguments[1]));
                case "update" ->
                    caller.awaitCall(() ->
                        process
                            .getClient()
                            .updateAsync(
                                (Processor<Object, ?>) arguments[0],
                                (long) arguments[1],
                                arguments[2]));
                default -> throw new UnsupportedOperationException(method.getName());
              };
            });
  }

  private static int readBatch(
      SimulatedProcess process, long[] keys, Row<?>[] rows, ReadStatus[] statuses, int rowCount) {
    int staleCount = 0;
    for (int startIndex = 0, endIndex = 1; startIndex < rowCount; endIndex++) {
      if (endIndex == rowCount || keys[endIndex] != keys[startIndex]) {
        Row<?>[] group = Arrays.copyOfRange(rows, startIndex, endIndex);
        ReadStatus status = process.getClient().tryRead(keys[startIndex], group);
        Arrays.fill(statuses, startIndex, endIndex, status);
        staleCount += status == ReadStatus.STALE ? group.length : 0;
        startIndex = endIndex;
      }
    }
    return staleCount;
  }

  boolean isDone() {
    return isDone;
  }

  /** Ends the real thread. */
  void stopThread() {
    thread.interrupt();
  }

  private Object awaitCall(Supplier<CompletableFuture<?>> call) {
    nextCall = call;
    simulationPermit.release();
    acquirePermit();
    return pendingCall.join();
  }

  private void acquirePermit() {
    try {
      codePermit.acquire();
    } catch (InterruptedException _) {
      throw new EndError();
    }
  }

  private void runCode(Runnable code) {
    CURRENT.set(this);
    try {
      acquirePermit();
      code.run();
    } catch (EndError _) {
      return;
    } catch (RuntimeException | AssertionError error) {
      failure = error;
    }
    isDone = true;
    simulationPermit.release();
  }

  private long runStep() {
    if (!isDone && pendingCall.isDone() && scheduler.getNowNs() >= wakeUpTimeNs) {
      codePermit.release();
      simulationPermit.acquireUninterruptibly();
      if (failure != null) {
        throw scheduler.recordFailure(String.valueOf(failure.getMessage()), failure);
      }
      if (!isDone) {
        pendingCall = nextCall.get();
      }
    }
    if (isDone) {
      return IDLE_INTERVAL_NS;
    }
    return pendingCall.isDone()
        ? Math.max(1000, wakeUpTimeNs - scheduler.getNowNs())
        : POLL_INTERVAL_NS;
  }
}
