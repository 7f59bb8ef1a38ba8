package io.stategrid.internal.node;

import io.stategrid.internal.caller.ReadForwarder;
import io.stategrid.internal.caller.UpdateAgent;
import io.stategrid.internal.cluster.ClusterAgent;
import io.stategrid.internal.copy.HostCopy;
import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.listener.ListenerAgent;
import io.stategrid.internal.memory.RowMemoryMonitor;
import io.stategrid.internal.partition.PartitionAgent;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.transport.HostTransport;
import io.stategrid.internal.transport.MessageHandler;
import java.util.function.BooleanSupplier;

/** Runs the steps of a member's agent in their order. */
final class DutyCycle {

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
  private boolean wasReady;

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
      BooleanSupplier readiness) {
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
  }

  /** Runs one duty cycle, and returns the number of messages that it received. */
  int runSteps(MessageHandler messageHandler) {
    long tickIntervalNs = tickPolicy.getIntervalNs();
    boolean isTick = tickPolicy.beginCycle(context.advanceTime(tickIntervalNs), tickIntervalNs);
    int messageCount = transport.poll(messageHandler);
    cluster.doWork(context.advanceTime(tickIntervalNs));
    hostCopy.doWork(isTick);
    updates.doWork();
    forwarder.doWork();
    if (!isTick) {
      listeners.doWork();
      return messageCount;
    }
    if (!wasReady && readiness.getAsBoolean()) {
      wasReady = true;
      partitions.allowDiscards();
    }
    rowMemoryMonitor.doWork();
    hostCopy.setMemoryFull(rowMemoryMonitor.isProcessFull());
    runner.getQuarantine().doWork();
    partitions.doWork(true);
    transport.flush();
    listeners.doWork();
    partitions.doBackgroundWork();
    return messageCount;
  }
}
