package io.stategrid.internal.execution;

import io.stategrid.GridException;
import io.stategrid.HotKey;
import io.stategrid.Limits;
import io.stategrid.Processor;
import io.stategrid.internal.catalog.DeclarationGate;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.log.EntryKind;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.schema.CallLoan;
import io.stategrid.internal.schema.CallValue;
import io.stategrid.internal.schema.ValueBuffer;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Executes one request at a time and completes its log entry. No request can make it throw. */
public final class ProcessorRunner {
  /** The processor id of a put or delete, whose arguments are one RowRecord. */
  public static final int WRITE_PROCESSOR_ID = 1;

  /** The processor id of a request that its caller has cancelled; see {@link CallWatchdog}. */
  public static final int CANCELLED_PROCESSOR_ID = 2;

  private static final Logger LOGGER = MemberLogger.of(ProcessorRunner.class);
  private static final int MAX_ERROR_CHARACTERS = 300;
  private static final String CANCELLATION_ERROR =
      "it blocked its primary for over "
          + CallWatchdog.CANCEL_DURATION_NS / 1_000_000
          + " ms, so it was cancelled and had no effect";
  private static final long WARNING_INTERVAL_NS = 10_000_000_000L;

  /** Odd, so that a workload that alternates between kinds of calls has all of them sampled. */
  private static final int CALLS_PER_SAMPLE = 127;

  private static final int MAX_PREDICTED_ROW_COUNT = 8;

  /** A processor with its reusable arguments and result. */
  private static final class Registration<A, R> {
    final Processor<A, R> processor;
    final ValueBuffer<A> arguments;
    final ValueBuffer<R> result;
    final CallLoan<A> argumentLoan;
    final CallLoan<R> resultLoan;
    final CallValue<A> reusedArguments;
    final CallValue<R> reusedResult;
    final ContextHandle reusedContext;
    final Invocation invocation;
    final String name;
    final List<KeyPredictor> predictors = new ArrayList<>();
    int callsUntilSample;
    long slowCallCount;
    long nextWarningNs;

    Registration(Processor<A, R> processor, Invocation invocation) {
      this.processor = processor;
      arguments = new ValueBuffer<>(processor.getArgumentSchema());
      result = new ValueBuffer<>(processor.getResultSchema());
      argumentLoan = new CallLoan<>(arguments);
      resultLoan = new CallLoan<>(result);
      reusedArguments = argumentLoan.createValueHandle();
      reusedResult = resultLoan.createValueHandle();
      reusedContext = new ContextHandle(invocation);
      this.invocation = invocation;
      name = processor.getName() + " version " + processor.getVersion();
    }

    void call(DeclarationGate declarations, DirectBuffer buffer, int offset, int length) {
      arguments.getData().setValue(buffer, offset, length);
      if (arguments.hasUnknownContent()) {
        declarations.requireAllArguments(processor);
      }
      result.getData().setValueLength(0);
      argumentLoan.beginCall();
      resultLoan.beginCall();
      try {
        if (processor.reusesHandles()) {
          processor.getFunction().process(reusedContext, reusedArguments, reusedResult);
        } else {
          callWithNewHandles();
        }
      } finally {
        argumentLoan.endCall();
        resultLoan.endCall();
      }
    }

    private void callWithNewHandles() {
      ContextHandle contextHandle = new ContextHandle(invocation);
      CallValue<A> argumentHandle = argumentLoan.createValueHandle();
      CallValue<R> resultHandle = resultLoan.createValueHandle();
      try {
        processor.getFunction().process(contextHandle, argumentHandle, resultHandle);
      } finally {
        contextHandle.revoke();
        argumentHandle.revoke();
        resultHandle.revoke();
      }
    }
  }

  private final MemberContext context;
  private final List<Registration<?, ?>> registrations = new ArrayList<>();
  private final Int2ObjectHashMap<Registration<?, ?>> registrationsById = new Int2ObjectHashMap<>();
  private final Invocation invocation;
  private final WriteMerger writeMerger;
  private final HotKeySampler hotKeys = new HotKeySampler();

  private final RunningCall runningCall = new RunningCall();
  private final CallWatchdog watchdog;
  private final CallQuarantine quarantine;
  private final RowData predictedKey = new RowData();
  private long callStartNs;

  // For the watchdog, which reads them while it has locked the running call.
  private int runningProcessorId;
  private int argumentsOffset;
  private int argumentsLength;
  private @Nullable DirectBuffer requests;
  private @Nullable DirectBuffer runningEntry;

  public ProcessorRunner(MemberContext context) {
    this.context = context;
    writeMerger = new WriteMerger(context.getDeclarationGate());
    invocation = new Invocation(context.getDeclarationGate());
    watchdog = new CallWatchdog(context, this, runningCall);
    quarantine = new CallQuarantine(context);
    context.addProblemSource(quarantine);
    for (Processor<?, ?> processor : context.getConfig().getProcessors()) {
      Registration<?, ?> registration = new Registration<>(processor, invocation);
      registrations.add(registration);
      registrationsById.put(processor.getId(), registration);
    }
  }

  public void onClusterState(ClusterState state) {
    watchdog.setMembers(state.members());
    quarantine.onClusterState(state);
    invocation.setLossEpoch(state.lossEpoch());
    invocation.setCatalog(state.catalog());
    invocation.setMembers(state.members(), context.getNowNs());
  }

  /** Adds the rows that a request will probably access to the prefetcher of {@code rows}. */
  public void prefetchRows(
      ReplicaRows rows,
      int processorId,
      long routingKey,
      DirectBuffer buffer,
      int offset,
      int length) {
    Registration<?, ?> registration = registrationsById.get(processorId);
    if (registration != null) {
      for (int i = 0; i < registration.predictors.size(); i++) {
        if (registration
            .predictors
            .get(i)
            .predictKey(routingKey, buffer, offset, length, predictedKey)) {
          rows.prefetch(routingKey, predictedKey);
        }
      }
    } else if (processorId == WRITE_PROCESSOR_ID && isOneRecord(buffer, offset, length)) {
      RowRecord.decodeKey(buffer, offset, predictedKey);
      rows.prefetch(routingKey, predictedKey);
    }
  }

  /**
   * Starts consecutive calls for one caller, whose arguments are in {@code buffer} and whose
   * entries are built in {@code entry}.
   */
  @SuppressWarnings("ReferenceEquality") // Under G1, storing a reference can cost a fence.
  public void beginBatch(long memberId, DirectBuffer buffer, DirectBuffer entry) {
    invocation.setCallerMemberId(memberId);
    if (requests != buffer || runningEntry != entry) {
      requests = buffer;
      runningEntry = entry;
    }
  }

  /**
   * Reads the clock, which must precede a series of calls. The end of each call is then the start
   * of the next, so a call costs one clock read.
   */
  public long readClockNs() {
    callStartNs = context.readClockNs();
    return callStartNs;
  }

  /** Returns the time at which the last call ended, or of a later {@link #readClockNs}. */
  public long getLastClockReadNs() {
    return callStartNs;
  }

  /**
   * Executes a request whose arguments are in {@code buffer}, and finishes {@code entry}, on which
   * {@link LogEntry#begin} has been called. Returns false if the request must be repeated later.
   */
  public boolean tryExecute(
      RowSource source,
      int processorId,
      DirectBuffer buffer,
      int offset,
      int length,
      MutableDirectBuffer entry) {
    long routingKey = LogEntry.getRoutingKey(entry, 0);
    CallQuarantine.Decision decision =
        quarantine.checkRequest(processorId, routingKey, buffer, offset, length);
    if (decision == CallQuarantine.Decision.RUN) {
      execute(source, processorId, buffer, offset, length, entry);
      return true;
    }
    String error = decision.getError();
    if (error != null) {
      writeFailure(entry, error);
    }
    return error != null;
  }

  private void execute(
      RowSource source,
      int processorId,
      DirectBuffer buffer,
      int offset,
      int length,
      MutableDirectBuffer entry) {
    context.increment(Counter.UPDATES_EXECUTED);
    hotKeys.recordRequest(LogEntry.getRoutingKey(entry, 0), context.getNowNs());
    if (processorId == WRITE_PROCESSOR_ID) {
      executeWrite(source, buffer, offset, length, entry);
      return;
    }
    if (processorId == CANCELLED_PROCESSOR_ID) {
      writeFailure(entry, CANCELLATION_ERROR);
      return;
    }
    Registration<?, ?> registration = registrationsById.get(processorId);
    if (registration == null) {
      writeFailure(entry, "it is not registered on host " + context.getConfig().getHostName());
      return;
    }
    invocation.begin(
        source,
        LogEntry.getRoutingKey(entry, 0),
        callStartNs,
        registration.processor.reusesHandles());
    runningProcessorId = processorId;
    argumentsOffset = offset;
    argumentsLength = length;
    runningCall.begin();
    try {
      registration.call(context.getDeclarationGate(), buffer, offset, length);
      encodeEffects(registration.result.getData(), entry);
      if (registration.callsUntilSample-- == 0) {
        learnKeys(registration, buffer, offset, length);
      }
    } catch (Throwable failure) { // Errors too: a retry would raise them on every next primary.
      writeFailure(entry, describeFailure(failure));
      if (failure instanceof VirtualMachineError) {
        invocation.discardRows(); // It can strike in the middle of any change to a buffer.
      }
    } finally {
      runningCall.end();
      invocation.end();
    }
    // The flag would affect the next processor, and close any file channel that the agent uses.
    var _ = Thread.interrupted();
    if (invocation.clearAbort()) {
      writeFailure(entry, CANCELLATION_ERROR);
    }
    checkDuration(registration);
  }

  /** Frees the row buffers that no call has needed since the last time. */
  public void trimBuffers() {
    invocation.trimPools();
  }

  public void setRowMemoryLow(boolean isLow) {
    invocation.setRowMemoryLow(isLow);
  }

  /** Returns whether the call of {@code processorId} that has just run may exceed the limit. */
  public boolean ignoresMemoryLimit(int processorId) {
    Registration<?, ?> registration = registrationsById.get(processorId);
    return registration != null
        && (registration.processor.ignoresMemoryLimit() || invocation.ignoresMemoryLimit());
  }

  public CallWatchdog getWatchdog() {
    return watchdog;
  }

  public CallQuarantine getQuarantine() {
    return quarantine;
  }

  BlockingCall describeRunningCall(long durationNs) {
    int checksum =
        BlockingCall.computeChecksum(
            new CRC32C(), Objects.requireNonNull(requests), argumentsOffset, argumentsLength);
    long routingKey = LogEntry.getRoutingKey(getRunningEntry(), 0);
    return new BlockingCall(
        context.getMemberId(), runningProcessorId, routingKey, checksum, durationNs, false);
  }

  String getRunningProcessorName() {
    return Objects.requireNonNull(registrationsById.get(runningProcessorId)).name;
  }

  DirectBuffer getRunningEntry() {
    return Objects.requireNonNull(runningEntry);
  }

  long getCallerMemberId() {
    return invocation.getCallerMemberId();
  }

  /** Makes the running call fail, however it ends. */
  void abortCall() {
    invocation.abort();
  }

  public List<HotKey> getHotKeys() {
    return hotKeys.getHotKeys(context.getNowNs());
  }

  /** Reports the number of slow calls of each processor that has had one. */
  public void collectCounters(ObjLongConsumer<String> consumer) {
    for (Registration<?, ?> registration : registrations) {
      if (registration.slowCallCount > 0) {
        consumer.accept("slow_processor_calls." + registration.name, registration.slowCallCount);
      }
    }
  }

  private void learnKeys(
      Registration<?, ?> registration, DirectBuffer buffer, int offset, int length) {
    registration.callsUntilSample = CALLS_PER_SAMPLE - 1;
    for (int i = 0; i < Math.min(invocation.getAccessedCount(), MAX_PREDICTED_ROW_COUNT); i++) {
      if (i == registration.predictors.size()) {
        registration.predictors.add(new KeyPredictor());
      }
      registration
          .predictors
          .get(i)
          .learnKey(
              invocation.getAccessedRow(i),
              invocation.getRoutingKey(),
              buffer,
              offset,
              length,
              predictedKey);
    }
  }

  private static boolean isOneRecord(DirectBuffer buffer, int offset, int length) {
    return RowRecord.skipChecked(buffer, offset, offset + length) == offset + length;
  }

  private void executeWrite(
      RowSource source, DirectBuffer buffer, int offset, int length, MutableDirectBuffer entry) {
    boolean isRestoreStep = RestoreStep.isStep(buffer, offset, length);
    if (!isRestoreStep && !isOneRecord(buffer, offset, length)) {
      writeFailure(entry, "the row of length=" + length + " is malformed");
      return;
    }
    if (isRestoreStep) {
      // RESTORE_PROGRESS has no content. It keeps the joins that await the restore from timing out.
      context.getWriter().begin(MessageType.RESTORE_PROGRESS).broadcast();
    }
    try {
      int end =
          isRestoreStep
              ? RestoreStep.executeStep(
                  source, invocation.getLossEpoch(), buffer, offset, length, entry)
              : writeMerger.encodeWrite(source, buffer, offset, length, entry);
      LogEntry.finish(entry, EntryKind.APPLIED, 0, end);
    } catch (GridException e) {
      writeFailure(entry, describeFailure(e));
    }
  }

  private void encodeEffects(RowData result, MutableDirectBuffer entry) {
    int resultLength = result.getValueLength();
    if (resultLength > Limits.MAX_RESULT_LENGTH) {
      throw new GridException(
          "result length=%d exceeds the limit of %d bytes"
              .formatted(resultLength, Limits.MAX_RESULT_LENGTH));
    }
    entry.putBytes(LogEntry.HEADER_LENGTH, result.getValueBytes(), 0, resultLength);
    int writesOffset = LogEntry.HEADER_LENGTH + resultLength;
    if (invocation.isRejected()) {
      LogEntry.finish(entry, EntryKind.REJECTED, resultLength, writesOffset);
    } else {
      int length = invocation.encodeWrites(entry, writesOffset);
      LogEntry.finish(entry, EntryKind.APPLIED, resultLength, length);
    }
  }

  /** Finishes {@code entry} as a failure without writes, in place of any other outcome. */
  public void writeFailure(MutableDirectBuffer entry, String error) {
    context.increment(Counter.UPDATES_FAILED);
    String text = error.substring(0, Math.min(error.length(), MAX_ERROR_CHARACTERS));
    int length = entry.putStringWithoutLengthUtf8(LogEntry.HEADER_LENGTH, text);
    LogEntry.finish(entry, EntryKind.FAILED, length, LogEntry.HEADER_LENGTH + length);
  }

  /** The message of an exception is application code too, and may throw. */
  private static String describeFailure(Throwable failure) {
    try {
      return Objects.requireNonNull(failure.toString());
    } catch (Throwable _) {
      return failure.getClass().getName();
    }
  }

  private void checkDuration(Registration<?, ?> registration) {
    long endNs = context.readClockNs();
    long durationNs = endNs - callStartNs;
    callStartNs = endNs;
    if (durationNs < CallWatchdog.SLOW_DURATION_NS) {
      return;
    }
    watchdog.reportReturn();
    context.increment(Counter.SLOW_PROCESSOR_CALLS);
    registration.slowCallCount++;
    if (endNs > registration.nextWarningNs) {
      registration.nextWarningNs = endNs + WARNING_INTERVAL_NS;
      LOGGER.log(
          Level.WARNING,
          "processor %s ran for %d ms, which delays every partition of this member"
              .formatted(registration.name, durationNs / 1_000_000));
    }
  }
}
