package io.stategrid.testkit.simulation.oracle;

import io.stategrid.Completion;
import io.stategrid.GridConfig;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.ScanResult;
import io.stategrid.Table;
import io.stategrid.Value;
import io.stategrid.VersionToken;
import io.stategrid.internal.schema.ValueBuffer;
import io.stategrid.testkit.simulation.HostClock;
import io.stategrid.testkit.simulation.Scheduler;
import io.stategrid.testkit.simulation.oracle.Behavior.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/** Checks what the clients of one simulation submit and observe. A violation ends the run. */
public final class Oracle {
  /** The error of {@link HostClock#toTrueTimeNs}. */
  private static final long ROUNDING_ERROR_NS = 2;

  private record CallerPartition(Observer caller, int partitionId) {}

  private final Scheduler scheduler;
  private final long maxReadLeadNs;
  private final ExecutionTree executions;
  private final Map<Long, KeyHistory> histories = new LinkedHashMap<>();
  private final List<Operation> operations = new ArrayList<>();
  private final List<Read> reads = new ArrayList<>();
  private final Map<String, Long> eventCounts = new TreeMap<>();
  private final Value<Cell> result = Tables.HEADS.getSchema().newValue();
  private final BlockedCalls blockedCalls;

  private Runnable callBlocker = () -> {};
  private boolean mayRejectGrowth;

  /** Creates an oracle for members with the default {@code max_staleness} and this lead. */
  public Oracle(Scheduler scheduler, Duration maxReadLead) {
    this.maxReadLeadNs = maxReadLead.toNanos();
    this.scheduler = scheduler;
    this.executions = new ExecutionTree(scheduler);
    this.blockedCalls = new BlockedCalls(scheduler);
  }

  /** Returns the model's processor for a process on a host that has {@code clock}. */
  public Processor<Command, Cell> createProcessor(HostClock clock) {
    ModelProcessor function =
        new ModelProcessor(
            scheduler,
            executions,
            id -> operations.get((int) id),
            operation -> blockedCalls.runBlocker(operation, callBlocker),
            clock);
    return Processor.of("model", 1, Command.class, Cell.class, function);
  }

  /** Registers the model's tables and processor, and sets the lead that is checked. */
  public void configureProcess(GridConfig.Builder builder, HostClock clock) {
    Tables.addTo(builder);
    builder.addProcessor(createProcessor(clock)).setMaxReadLead(Duration.ofNanos(maxReadLeadNs));
  }

  /** Runs {@code callBlocker} in each processor call, which it may block. */
  public void setCallBlocker(Runnable callBlocker) {
    this.callBlocker = callBlocker;
  }

  /** Accepts that writing updates are rejected, because a member's row memory has been full. */
  public void allowGrowthRejections() {
    mayRejectGrowth = true;
  }

  public void addRoutingKey(long routingKey, int partitionId) {
    histories.put(routingKey, new KeyHistory(scheduler, routingKey, partitionId));
  }

  /**
   * Registers an update that {@code caller} is about to submit to its only session.
   *
   * @return its arguments; {@code operationId} must also be its correlation id
   */
  public Command beginUpdate(Observer caller, long routingKey, Behavior behavior) {
    Operation operation =
        new Operation(
            operations.size(), caller, getHistory(routingKey), behavior, scheduler.getNowNs());
    operations.add(operation);
    return new Command(operation.id, new byte[behavior.paddingLength()]);
  }

  /** Records that the session refused the update because of back pressure. */
  public void refuseUpdate(Command command) {
    assignOutcome(operations.get((int) command.operationId()), Outcome.NOT_APPLIED);
  }

  /** Checks the completion of an update (P1, P2, I6, I7). */
  public void completeUpdate(Completion completion) {
    Operation operation = operations.get((int) completion.getCorrelationId());
    Outcome outcome = completion.getOutcome();
    assignOutcome(operation, outcome);
    if (isAllowedRefusal(operation, completion)) {
      markRefused(operation);
      return;
    }
    if (outcome == Outcome.NOT_APPLIED || outcome == Outcome.UNKNOWN) {
      return;
    }
    Kind kind = operation.behavior.kind();
    boolean isApplied = kind == Kind.WRITE || kind == Kind.READ_ONLY;
    boolean hasResult = isApplied || kind == Kind.REJECT;
    if (isApplied != (outcome == Outcome.APPLIED)
        || hasResult != completion.hasResult()
        || hasResult != (completion.getError() == null)) {
      throw createFailure(
          "I7 (wrong outcome): %s has hasResult=%b error=%s"
              .formatted(operation, completion.hasResult(), completion.getError()));
    }
    operation.completionVersion = completion.getVersion();
    operation.caller.observeVersion(operation.history.partitionId, completion.getVersion());
    if (hasResult) {
      completion.copyResultTo(result);
      checkResult(operation, executions.getWriter(operation.history, Slot.HEAD, result.get()));
    }
  }

  private void assignOutcome(Operation operation, Outcome outcome) {
    if (operation.outcome != null) {
      throw createFailure("P2 (second completion): %s ended as %s".formatted(operation, outcome));
    }
    operation.outcome = outcome;
    if (outcome == Outcome.NOT_APPLIED) {
      markRefused(operation);
    }
  }

  /** Returns whether the grid has rejected the update because of an injected fault. */
  private boolean isAllowedRefusal(Operation operation, Completion completion) {
    String error = completion.getError();
    return completion.getOutcome() == Outcome.REJECTED
        && error != null
        && ((error.contains("was cancelled") && blockedCalls.isCancellationAllowed(operation))
            || (error.contains("it is suspended") && blockedCalls.isSuspensionAllowed())
            || (mayRejectGrowth
                && operation.behavior.kind() == Kind.WRITE
                && error.contains("max_row_memory")));
  }

  private void markRefused(Operation operation) {
    operation.isRefused = true;
    if (operation.committedExecution != null) {
      throw createFailure(
          "P2 (a refused update has no effect): %s took effect as %s"
              .formatted(operation, operation.committedExecution));
    }
  }

  private void checkResult(Operation operation, Execution state) {
    operation.history.commit(state, operation.caller);
    state.acknowledgementTimeNs = Math.min(state.acknowledgementTimeNs, scheduler.getNowNs());
    if (operation.behavior.kind() == Kind.WRITE) {
      if (state.operation == null || state.operation.id != operation.id) {
        throw createFailure("I7 (result of another update): %s got %s".formatted(operation, state));
      }
      executions.assignVersion(state, operation.completionVersion);
    }
    if (state.depth < operation.minimumDepth) {
      throw createFailure(
          "P2/P4 (stale result): %s saw %s, but counter=%d was committed before it"
              .formatted(operation, state, operation.minimumDepth));
    }
  }

  /** Registers a read that is about to start. */
  public Read beginRead(Observer observer, long routingKey, List<Slot> slots) {
    return new Read(observer, getHistory(routingKey), slots, scheduler.getNowNs());
  }

  /** Checks the {@code rows} that a read returned, one for each of its slots. */
  public void completeRead(Read read, ReadStatus status, List<Row<Cell>> rows, boolean isLocal) {
    if (status == ReadStatus.STALE || status == ReadStatus.UNAVAILABLE) {
      return;
    }
    read.isLocal = isLocal;
    read.endTimeNs = scheduler.getNowNs();
    boolean isAnyPresent = false;
    for (int i = 0; i < rows.size(); i++) {
      Execution writer = executions.findWriter(read.history, read.slots.get(i), rows.get(i));
      read.writers[i] = writer;
      if (writer != null) {
        isAnyPresent = true;
        read.history.commit(writer, read.observer);
        read.observer.observeVersion(read.history.partitionId, writer.version);
        if (isLocal) {
          recordReleaseTime(writer, rows.get(i));
        }
      }
    }
    if (isAnyPresent != (status == ReadStatus.PRESENT)) {
      throw createFailure("wrong status: %s has status=%s".formatted(read, status));
    }
    read.observer.lastReadByRoutingKey.put(read.history.routingKey, read);
    reads.add(read);
  }

  /**
   * Checks a scan like {@code scanReads}, one for each routing key, that began together with it.
   */
  public void completeScan(List<Read> scanReads, ScanResult scanResult, int passCount) {
    countEvent(passCount > 1 ? "repeated_scans" : "scans");
    ScanRows scanRows = new ScanRows(scheduler, scanReads, scanResult);
    for (Read read : scanReads) {
      List<Row<Cell>> rows = scanRows.getRows(read);
      boolean isAnyPresent = rows.stream().anyMatch(Row::exists);
      completeRead(read, isAnyPresent ? ReadStatus.PRESENT : ReadStatus.ABSENT, rows, true);
    }
  }

  /** Returns the listener for a new subscription to {@code table}. */
  public ChangeChecker createChangeChecker(Observer observer, Table<Cell> table) {
    return new ChangeChecker(scheduler, executions, histories, observer, table, this::countEvent);
  }

  /** Returns a token of the newest update of a routing key that any process has seen. */
  public VersionToken createToken(long routingKey) {
    return new VersionToken(routingKey, Math.max(0, getHistory(routingKey).getTip().version));
  }

  /** Requires that later reads of {@code observer} include the version of {@code token}. */
  public void completeVersionWait(Observer observer, VersionToken token) {
    countEvent("version_waits");
    observer.observeVersion(getHistory(token.routingKey()).partitionId, token.version());
  }

  private void countEvent(String name) {
    eventCounts.merge("oracle." + name, 1L, Long::sum);
  }

  /** A copy knows the release time of a row that its current primary wrote, on that one's clock. */
  private void recordReleaseTime(Execution writer, Row<Cell> row) {
    long releaseTimeNs = ((ValueBuffer<?>) row).getData().getReleaseTimeNs();
    if (releaseTimeNs == Long.MIN_VALUE || writer.clock == null) {
      return;
    }
    writer.releaseTimeNs = writer.clock.toTrueTimeNs(releaseTimeNs) - ROUNDING_ERROR_NS;
    writer.earliestReadTimeNs =
        writer.clock.toTrueTimeNs(releaseTimeNs - maxReadLeadNs) - ROUNDING_ERROR_NS;
  }

  /** Returns true if {@code read} returned the head row of the last committed update. */
  public boolean isLatest(Read read) {
    Execution head = read.writers[0];
    return head != null && head.id == read.history.getTip().id;
  }

  /**
   * Runs the checks that need the whole history.
   *
   * @param isComplete true if an update of each routing key was acknowledged after every read that
   *     did not include the head row
   */
  public void checkHistory(boolean isComplete) {
    Map<Long, ReadChecker> checkers = new HashMap<>();
    histories.forEach(
        (key, history) -> checkers.put(key, new ReadChecker(scheduler, history, isComplete)));
    Function<Read, ReadChecker> getChecker =
        read -> Objects.requireNonNull(checkers.get(read.history.routingKey));
    reads.forEach(read -> getChecker.apply(read).checkRead(read));
    reads.forEach(read -> getChecker.apply(read).addEvidence(read, maxReadLeadNs));
    reads.forEach(read -> getChecker.apply(read).checkStaleness(read));
    checkSubmissionOrder();
  }

  private void checkSubmissionOrder() {
    Map<CallerPartition, Operation> lastOperations = new HashMap<>();
    for (Operation operation : operations) {
      if (operation.getVersion() != Execution.UNKNOWN_VERSION) {
        Operation previous =
            lastOperations.put(
                new CallerPartition(operation.caller, operation.history.partitionId), operation);
        if (previous != null && previous.getVersion() >= operation.getVersion()) {
          throw createFailure(
              "I6 (submission order): %s applied after %s".formatted(previous, operation));
        }
      }
    }
  }

  /** Reports how much the oracle has checked. */
  public void collectCounters(ObjLongConsumer<String> sink) {
    eventCounts.forEach(sink::accept);
    long committedCount = 0;
    for (KeyHistory history : histories.values()) {
      committedCount += history.getTip().depth;
    }
    sink.accept("oracle.committed_executions", committedCount);
    sink.accept("oracle.discarded_executions", executions.getExecutionCount() - committedCount);
    long localReadCount = reads.stream().filter(read -> read.isLocal).count();
    sink.accept("oracle.local_reads", localReadCount);
    sink.accept("oracle.forwarded_reads", reads.size() - localReadCount);
    for (Outcome outcome : Outcome.values()) {
      sink.accept(
          "oracle.outcome_" + outcome.name().toLowerCase(Locale.ROOT),
          operations.stream().filter(operation -> operation.outcome == outcome).count());
    }
  }

  private KeyHistory getHistory(long routingKey) {
    KeyHistory history = histories.get(routingKey);
    if (history == null) {
      throw new IllegalArgumentException("routingKey=" + routingKey + " was not added");
    }
    return history;
  }

  private AssertionError createFailure(String message) {
    return scheduler.recordFailure(message, null);
  }
}
