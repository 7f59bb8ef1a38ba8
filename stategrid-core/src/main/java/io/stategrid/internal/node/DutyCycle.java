package io.stategrid.internal.node;

import io.stategrid.internal.caller.ReadForwarder;
import io.stategrid.internal.caller.UpdateAgent;
import io.stategrid.internal.cluster.ClusterAgent;
import io.stategrid.internal.copy.HostCopy;
import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.listener.ListenerAgent;
import io.stategrid.internal.memory.RowMemoryMonitor;
import io.stategrid.internal.node.CycleScheduler.CycleType;
import io.stategrid.internal.partition.PartitionAgent;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.transport.HostTransport;
import io.stategrid.internal.transport.MessageHandler;
import java.util.function.BooleanSupplier;

/** Runs the steps of a member's agent in their order, and schedules the next duty cycle. */
final class DutyCycle implements Schedule {

  /** {@link HostCopy} must look for a new copy at least every 50 ms. */
  private static final long MAX_SLEEP_NS = 45_000_000;

  /** An update that cannot be sent yet, for lack of a primary, is examined this often. */
  private static final long MAX_CALLER_SLEEP_NS = 2_000_000;

  private final MemberContext context;
  private final TickPolicy tickPolicy;
  private final HostTransport transport;
  private final ClusterAgent cluster;
  private final PartitionAgent partitions;
  private final ProcessorRunner runner;
  private final HostCopy hostCopy;
  private final UpdateAgent updates;
  private final ReadForwarder forwarder;
  private final ListenerAgent listeners;
  private final RowMemoryMonitor rowMemoryMonitor;
  private final BooleanSupplier readiness;
  private final StartupLog startupLog;
  private final CycleScheduler scheduler = new CycleScheduler();
  private final ClosedLoopDetector closedLoop;
  private final RoundTrigger roundTrigger;
  private boolean wasReady;
  private boolean hasSlept;
  private boolean hasBackgroundWork;
  private boolean hasTransferWork;

  /** Counts the cluster states, and the duty cycles in which a transfer has sent a message. */
  private long otherActivityCount;

  DutyCycle(
      MemberContext context,
      TickPolicy tickPolicy,
      HostTransport transport,
      ClusterAgent cluster,
      PartitionAgent partitions,
      ProcessorRunner runner,
      HostCopy hostCopy,
      UpdateAgent updates,
      ReadForwarder forwarder,
      ListenerAgent listeners,
      RowMemoryMonitor rowMemoryMonitor,
      BooleanSupplier readiness,
      StartupLog startupLog) {
    this.startupLog = startupLog;
    this.context = context;
    this.tickPolicy = tickPolicy;
    this.transport = transport;
    this.cluster = cluster;
    this.partitions = partitions;
    this.runner = runner;
    this.hostCopy = hostCopy;
    this.updates = updates;
    this.forwarder = forwarder;
    this.listeners = listeners;
    this.rowMemoryMonitor = rowMemoryMonitor;
    this.readiness = readiness;
    closedLoop = new ClosedLoopDetector(context);
    roundTrigger = new RoundTrigger(context);
    transport.setPeriodicTypes(DutyCycle::isPeriodic);
    transport.setStreamFilter(
        MessageType.FRAME, () -> hostCopy.isWriting() || listeners.hasSubscriptions());
  }

  /** Runs one duty cycle, and returns the number of messages that it received. */
  int runSteps(MessageHandler messageHandler) {
    context.getWaker().reset();
    long tickIntervalNs = tickPolicy.getIntervalNs();
    long idleTimeNs = context.getIdleTimeNs();
    long startNs = context.advanceTime(tickIntervalNs);
    CycleType type =
        scheduler.beginCycle(
            startNs, transport.isRelay() ? context.getRoundIntervalNs() : tickIntervalNs);
    long datagramCount = transport.getDatagramCount();
    long routedMessageCount = transport.getRoutedMessageCount();
    long idleNs = context.getIdleTimeNs() - idleTimeNs;
    cluster.advanceTime(context.getNowNs(), idleNs);
    transport.addIdleTime(idleNs);
    transport.setTickIntervalNs(context.getRoundIntervalNs());
    int messageCount = transport.poll(messageHandler);
    if (roundTrigger.takeTrigger() && isFollowingOwner()) {
      type = scheduler.triggerTick();
    }
    cluster.doWorkIfDue(context.advanceTime(tickIntervalNs));
    hostCopy.doWork(type == CycleType.TICK);
    updates.doWork();
    closedLoop.observeCaller(updates.getPendingCount(), isBatching() ? tickIntervalNs : 0);
    forwarder.doWork();
    switch (type) {
      case TICK -> runTickSteps();
      case EVENT -> runEventSteps();
      case POLL -> listeners.doWork();
    }
    hostCopy.promoteReleased();
    chargeCycle(
        type,
        messageCount,
        transport.getDatagramCount() - datagramCount,
        transport.getRoutedMessageCount() - routedMessageCount);
    runTransferStep();
    scheduler.observeActivity(getUpdateEventCount() + otherActivityCount);
    scheduleNextCycle(tickIntervalNs, type != CycleType.POLL);
    while ((hasBackgroundWork || hasTransferWork)
        && isBatching()
        && context.readClockNs() < getDueTimeNs()) {
      hasBackgroundWork = hasBackgroundWork && partitions.doBackgroundWork();
      runTransferStep();
    }
    return messageCount;
  }

  void onClusterState() {
    otherActivityCount++;
  }

  ClosedLoopDetector getClosedLoopDetector() {
    return closedLoop;
  }

  RoundTrigger getRoundTrigger() {
    return roundTrigger;
  }

  @Override
  public long getDueTimeNs() {
    return scheduler.getDueTimeNs();
  }

  @Override
  public boolean isBatching() {
    return scheduler.isBatching();
  }

  @Override
  public void awaitEvent(long nowNs) {
    if (nowNs < getDueTimeNs() && transport.tryBeginSleep()) {
      hasSlept = true;
      context.getWaker().awaitEvent(getDueTimeNs() - nowNs);
    }
  }

  @Override
  public void endBatch() {
    scheduler.endBatch();
  }

  @Override
  public boolean hasClosedLoopCaller() {
    return closedLoop.isActive();
  }

  @Override
  public long getUpdateEventCount() {
    return transport.getRoutedMessageCount() + context.getUpdateEventCount();
  }

  @Override
  public boolean isExpectingMessages() {
    return partitions.hasAssignment() || transport.isRelay() || !updates.isIdle();
  }

  /** Returns whether an idle cluster routes messages of {@code type} too. */
  private static boolean isPeriodic(int type) {
    return type < MessageType.FIRST_DATA_PLANE_TYPE
        || type == MessageType.FRAME_AGE
        || type == MessageType.COPY_CANDIDATE
        || type == MessageType.ROW_USAGE;
  }

  /** A relay that is an owner keeps its own ticks, on which its heartbeats and leases depend. */
  private boolean isFollowingOwner() {
    return tickPolicy.isWide() && transport.isRelay() && !partitions.hasAssignment();
  }

  /**
   * A writer that relays is its host's busiest thread, and delays its owner's frames to all hosts.
   * In a narrower cluster, the extra step through the ring would be a large part of the delay.
   */
  private boolean isDedicatedRelay() {
    return tickPolicy.isWide() && wasReady && hostCopy.isSpare();
  }

  private void runTickSteps() {
    if (!wasReady && readiness.getAsBoolean()) {
      wasReady = true;
      startupLog.onReady();
      partitions.allowDiscards();
    }
    rowMemoryMonitor.doWork();
    hostCopy.setMemoryFull(rowMemoryMonitor.isProcessFull());
    runner.getQuarantine().doWork();
    transport.setRelayRoles(hostCopy.isHostWriter(), isDedicatedRelay());
    transport.setBypassRequested(partitions.hasAssignment() && !tickPolicy.isWide());
    partitions.doWork(true);
    transport.flush();
    listeners.doWork();
    hasBackgroundWork = partitions.doBackgroundWork();
    transport.flushUrgent();
  }

  private void runEventSteps() {
    partitions.doWork(false);
    transport.flushUrgent();
    listeners.doWork();
    hasBackgroundWork = hasBackgroundWork && partitions.doBackgroundWork();
  }

  /** Follows the live work and its flush. Its datagrams are not charged: they would delay that. */
  private void runTransferStep() {
    long messageCount = context.getWriter().getMessageCount();
    hasTransferWork = partitions.doTransferWork();
    hasTransferWork |= hostCopy.doTransferWork(partitions.hasBacklog());
    if (context.getWriter().getMessageCount() != messageCount) {
      otherActivityCount++;
      transport.flushUrgent();
    }
  }

  private void chargeCycle(
      CycleType type, int messageCount, long datagramCount, long routedMessageCount) {
    boolean isEvent = type == CycleType.EVENT;
    // The end of an empty batch is free, or it would cause the next batch.
    boolean endsBatch = isBatching() && messageCount + datagramCount + routedMessageCount > 0;
    scheduler.chargeCycle(
        isEvent && (hasSlept || endsBatch) ? 1 : 0,
        isEvent ? datagramCount : 0,
        routedMessageCount,
        closedLoop.isActive());
    hasSlept = false;
  }

  /** Returns whether this member has a role, or a call that waits for the copy. */
  private boolean needsTicks() {
    return !wasReady
        || partitions.hasAssignment()
        || transport.isRelay()
        || hostCopy.needsTicks()
        || !forwarder.isIdle()
        || !listeners.isIdle();
  }

  private void scheduleNextCycle(long tickIntervalNs, boolean hasSent) {
    long nowNs = context.readClockNs();
    long deadlineNs = context.takeRequestedCycleNs();
    boolean hasWork = hasBackgroundWork || hasTransferWork || transport.hasLoopbackMessages();
    transport.setLoaded(scheduler.isLoaded());
    if (partitions.hasBacklog()) {
      scheduler.awaitEvents(nowNs, nowNs); // Waiting requests already are a batch.
      return;
    }
    boolean mustBatch = transport.isRelayLoaded() || !scheduler.hasCredit(nowNs);
    if (hasSent && !hasWork && !needsTicks() && (updates.isIdle() || !mustBatch)) {
      long maxSleepNs = updates.isIdle() ? MAX_SLEEP_NS : MAX_CALLER_SLEEP_NS;
      long sleepEndNs = Math.min(cluster.getNextDeadlineNs(), nowNs + maxSleepNs);
      if (sleepEndNs > scheduler.getNextTickNs()) {
        scheduler.awaitEvents(nowNs, Math.min(deadlineNs, sleepEndNs));
        context.setPlannedIdleNs(
            Math.max(0, getDueTimeNs() - Math.max(nowNs, scheduler.getNextTickNs())));
        return;
      }
    }
    boolean isIdle = scheduler.isIdle() && tickPolicy.isReleaseDelayAboveTick();
    // A relay that sends only on its ticks makes its siblings' earlier duty cycles useless.
    scheduler.scheduleNextCycle(
        nowNs,
        hasWork ? nowNs : deadlineNs,
        tickPolicy.getPollIntervalNs(tickIntervalNs, isIdle),
        transport.isRelayLoaded() || isIdle);
  }
}
