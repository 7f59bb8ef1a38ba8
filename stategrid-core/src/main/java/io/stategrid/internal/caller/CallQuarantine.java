package io.stategrid.internal.caller;

import io.stategrid.Processor;
import io.stategrid.internal.execution.CallWatchdog;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;

/**
 * The cancelled calls of this process that are still running, or never returned. An identical call
 * is refused, so that an application that submits it again does not block one member after another.
 */
final class CallQuarantine {
  private static final Logger LOGGER = System.getLogger(CallQuarantine.class.getName());
  private static final int CAPACITY = 64;

  private static final class Call {
    final int partitionId;
    final long sequence;
    final int processorId;
    final long routingKey;
    final byte[] arguments;
    long endRunTimeNs;

    Call(int partitionId, long sequence, int processorId, PendingUpdate update) {
      this.partitionId = partitionId;
      this.sequence = sequence;
      this.processorId = processorId;
      routingKey = update.getRoutingKey();
      arguments = update.copyPayload();
    }
  }

  private final List<Call> calls = new ArrayList<>();

  /** Adds the request that {@code update} was until its cancellation. */
  void addCall(int partitionId, long sequence, PendingUpdate update) {
    Processor<?, ?> processor = update.getProcessor();
    if (processor == null) {
      return;
    }
    if (calls.size() == CAPACITY) {
      calls.removeFirst();
    }
    calls.add(new Call(partitionId, sequence, processor.getId(), update));
    LOGGER.log(
        Level.WARNING,
        "processor %s version %d blocks its primary, so its call with routingKey=%d is not repeated"
            .formatted(processor.getName(), processor.getVersion(), update.getRoutingKey()));
  }

  /** Takes a watchdog's report. A call that has outlasted its interrupt stays for good. */
  void recordReport(int partitionId, long sequence, long durationNs, long runTimeNs) {
    long endRunTimeNs =
        durationNs >= CallWatchdog.UNINTERRUPTIBLE_DURATION_NS
            ? Long.MAX_VALUE
            : runTimeNs + LongCall.SILENCE_TIMEOUT_NS;
    for (Call call : calls) {
      if (call.partitionId == partitionId && call.sequence == sequence) {
        call.endRunTimeNs = Math.max(call.endRunTimeNs, endRunTimeNs);
      }
    }
  }

  /** Returns whether {@code update} has the processor, routing key and arguments of such a call. */
  boolean containsCall(int processorId, PendingUpdate update, long runTimeNs) {
    for (int i = calls.size() - 1; i >= 0; i--) {
      Call call = calls.get(i);
      if (runTimeNs > call.endRunTimeNs) {
        calls.remove(i);
      } else if (call.processorId == processorId
          && call.routingKey == update.getRoutingKey()
          && update.hasPayload(call.arguments)) {
        return true;
      }
    }
    return false;
  }
}
