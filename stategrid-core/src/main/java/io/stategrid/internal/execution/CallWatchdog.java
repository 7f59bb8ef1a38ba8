package io.stategrid.internal.execution;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.stategrid.GridException;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.logging.MemberLogger;
import io.stategrid.internal.platform.ThreadUsage;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.protocol.Partitioner;
import io.stategrid.internal.transport.Transport;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Watches the agent's processor calls from another thread. The agent is silent during a call, so a
 * long one starts a failover. The watchdog tells the caller before that, so that it does not repeat
 * the request on the next primary, and each owner's {@link CallQuarantine}. Later it interrupts the
 * call, and then ends the member.
 *
 * <pre>
 * CALL_RUNNING: partitionId u16, callerId i32, sequence i64, epoch i32, durationNs i64
 * </pre>
 */
public final class CallWatchdog {
  /** Two polls, and the message, must take less time than the shortest failover. */
  public static final long POLL_INTERVAL_NS = 5_000_000;

  /** A caller cancels a request whose calls have run for this long without a committed result. */
  public static final long CANCEL_DURATION_NS = 500_000_000;

  /** After this long without a report, a call has returned or its process has stopped. */
  public static final long SILENCE_TIMEOUT_NS = 500_000_000;

  /** A call that has run for this long is counted, logged, and reported to the owners. */
  static final long SLOW_DURATION_NS = 10_000_000;

  /** A call that has run for this long has ignored its interrupt. */
  static final long UNINTERRUPTIBLE_DURATION_NS = 5_000_000_000L;

  private static final long LOG_DURATION_NS = 750_000_000;

  private static final long INTERRUPT_DURATION_NS = 4_000_000_000L;
  private static final long FAILURE_DURATION_NS = 8_000_000_000L;

  /** The agent cannot return from its call during a poll, so a large cluster takes several. */
  private static final int MAX_OWNERS_PER_POLL = 16;

  /** Enough polls to reach the owners of 60 hosts several times each. */
  private static final int EXIT_REPORT_COUNT = 20;

  /** What the watchdog does to the agent's thread. */
  public interface AgentControl {
    StackTraceElement[] getStackTrace();

    ThreadUsage readUsage();

    void interruptThread();

    /** Ends the member as {@code FAILED}. */
    void failMember(GridException cause);
  }

  private static final Logger LOGGER = MemberLogger.of(CallWatchdog.class);

  private final MemberContext context;
  private final ProcessorRunner runner;
  private final RunningCall call;
  private final MessageWriter writer;
  private final CallTimer timer = new CallTimer();
  private long callNumber;
  private long durationNs;
  private int nextOwnerIndex;

  /** Counts the reports of a call that is ending the JVM, or is null. */
  private volatile @Nullable CountDownLatch exitReports;

  // The agent uses these outside its calls, and the watchdog while it has locked one.
  private List<Member> owners = List.of();
  private boolean hasNotifiedOwners;
  private boolean hasReportedPermanentCall;

  CallWatchdog(MemberContext context, ProcessorRunner runner, RunningCall call) {
    this.context = context;
    this.runner = runner;
    this.call = call;
    writer = new MessageWriter(context.getTransport());
  }

  /** Checks the running call. One thread, which is not the agent, calls this at every interval. */
  public void pollCall(AgentControl agent) {
    long previousCallNumber = callNumber;
    callNumber = call.getCallNumber();
    if (callNumber == RunningCall.NONE) {
      return;
    }
    if (callNumber != previousCallNumber) {
      timer.startCall(context.readClockNs());
      durationNs = 0;
      return;
    }
    long previousDurationNs = durationNs;
    long measuredNs = timer.getDurationNs();
    timer.recordPoll(context.readClockNs(), agent);
    durationNs += timer.getDurationNs() - measuredNs;
    if (!call.tryLock(callNumber)) {
      return;
    }
    CountDownLatch remainingReports = exitReports;
    if (remainingReports != null) {
      durationNs = Math.max(durationNs, UNINTERRUPTIBLE_DURATION_NS);
      remainingReports.countDown();
    }
    String processorName;
    long routingKey;
    try {
      processorName = runner.getRunningProcessorName();
      routingKey = LogEntry.getRoutingKey(runner.getRunningEntry(), 0);
      notifyCaller(routingKey);
      if (durationNs >= SLOW_DURATION_NS) {
        notifyOwners();
      }
      if (hasReached(INTERRUPT_DURATION_NS, previousDurationNs)) {
        runner.abortCall();
        agent.interruptThread();
      }
    } finally {
      call.unlock(callNumber);
    }
    if (hasReached(LOG_DURATION_NS, previousDurationNs)) {
      GridException report = describeCall(processorName, routingKey, agent);
      LOGGER.log(Level.ERROR, report.getMessage(), report);
    }
    if (hasReached(FAILURE_DURATION_NS, previousDurationNs)) {
      agent.failMember(describeCall(processorName, routingKey, agent));
    }
  }

  /**
   * Has the running call, which is in {@link Runtime#exit}, reported as one that never returns, and
   * waits for that. Otherwise its retry would end the next primary too.
   */
  public void reportExitingCall() throws InterruptedException {
    CountDownLatch remainingReports = new CountDownLatch(EXIT_REPORT_COUNT);
    exitReports = remainingReports;
    var _ = remainingReports.await(FAILURE_DURATION_NS, NANOSECONDS);
  }

  /** Returns the name of the processor that is running now, or null. Any thread may call this. */
  public @Nullable String getRunningProcessorName() {
    return call.isRunning() ? runner.getRunningProcessorName() : null;
  }

  /**
   * Returns true if the agent is in a call, from which it then never returns to the node. The
   * thread that polls may thus close the node.
   */
  public boolean tryAbandonCall() {
    boolean isAbandoned = call.tryAbandon();
    if (isAbandoned) {
      runner.abortCall();
    }
    return isAbandoned;
  }

  /** Returns whether the owners have been told of a call that may never return. Agent only. */
  public boolean hasReportedPermanentCall() {
    return hasReportedPermanentCall;
  }

  /**
   * Tells the last known owners and {@code seeds} that no call blocks this member, whose own
   * transport is closed. Agent only.
   */
  public void sendLateReturn(Transport transport, List<InetSocketAddress> seeds) {
    MessageWriter message = new MessageWriter(transport).begin(MessageType.BLOCKING_CALLS);
    BlockingCall.createReturned(context.getMemberId()).write(message);
    Stream.concat(seeds.stream(), owners.stream().map(Member::address))
        .distinct()
        .forEach(address ->
            transport.sendToAddress(address, message.getBuffer(), 0, message.getPosition()));
    transport.flush();
  }

  /** Agent only. */
  void setMembers(List<Member> members) {
    owners =
        members.stream()
            .filter(Member::ownPartitions)
            .filter(member -> member.memberId() != context.getMemberId())
            .toList();
  }

  /** Tells the owners that the call has returned, if they know of it. Agent only. */
  void reportReturn() {
    if (hasNotifiedOwners) {
      hasNotifiedOwners = false;
      BlockingCall.createReturned(context.getMemberId()).broadcastReport(context.getWriter());
    }
  }

  private boolean hasReached(long thresholdNs, long previousDurationNs) {
    return previousDurationNs < thresholdNs && durationNs >= thresholdNs;
  }

  private void notifyCaller(long routingKey) {
    DirectBuffer entry = runner.getRunningEntry();
    int partitionCount = context.getConfig().getPartitionCount();
    writer
        .begin(MessageType.CALL_RUNNING, Partitioner.getPartitionId(routingKey, partitionCount))
        .putInt(LogEntry.getCallerId(entry, 0))
        .putLong(LogEntry.getSequence(entry, 0))
        .putInt(LogEntry.getEpoch(entry, 0))
        .putLong(durationNs);
    sendMessage(runner.getCallerMemberId());
  }

  private void notifyOwners() {
    hasNotifiedOwners = true;
    hasReportedPermanentCall |= durationNs >= UNINTERRUPTIBLE_DURATION_NS;
    runner.describeRunningCall(durationNs).write(writer.begin(MessageType.BLOCKING_CALLS));
    for (int i = 0; i < Math.min(owners.size(), MAX_OWNERS_PER_POLL); i++) {
      nextOwnerIndex = (nextOwnerIndex + 1) % owners.size();
      sendMessage(owners.get(nextOwnerIndex).memberId());
    }
  }

  private void sendMessage(long memberId) {
    context.getTransport().sendWhileBlocked(memberId, writer.getBuffer(), 0, writer.getPosition());
  }

  /** Returns an exception whose stack trace is the agent's. */
  private GridException describeCall(String processorName, long routingKey, AgentControl agent) {
    GridException exception =
        new GridException(
            "processor %s has blocked this member for %d ms, in a call with routingKey=%d"
                .formatted(processorName, NANOSECONDS.toMillis(durationNs), routingKey));
    exception.setStackTrace(agent.getStackTrace());
    return exception;
  }
}
