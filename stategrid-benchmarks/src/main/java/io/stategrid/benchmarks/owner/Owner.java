package io.stategrid.benchmarks.owner;

import io.stategrid.GridConfig;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.MemberState;
import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.log.LogMemory;
import io.stategrid.internal.partition.ConflationPolicy;
import io.stategrid.internal.partition.PartitionAgent;
import io.stategrid.internal.platform.Platform;
import io.stategrid.internal.platform.linux.Platforms;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.storage.DataDirectory;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.time.HostClocks;
import io.stategrid.internal.timing.Clock;
import io.stategrid.internal.transport.Transport;
import io.stategrid.internal.wire.MessageReader;
import io.stategrid.internal.wire.MessageType;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableRingBuffer;
import org.agrona.MutableDirectBuffer;

/** The replicas of one member, with a real disk log, and a queue in place of its socket. */
final class Owner implements AutoCloseable {
  private static final int MAX_INBOX_LENGTH = 64 << 20;

  private final Platform platform;
  private final DataDirectory directory;
  private final MemoryPool rowMemory;
  private final MemberContext context;
  private final ProcessorRunner runner;
  private final PartitionAgent agent;
  private final MessageReader reader;

  /** By sender, whose member id is the index plus 1. */
  private final ExpandableRingBuffer[] inboxes;

  private final ExpandableRingBuffer.MessageConsumer consumer = this::onMessage;
  private long senderId;

  Owner(long memberId, int memberCount, GridConfig config, Clock clock, Transport transport) {
    platform = Platforms.openNative(config);
    directory =
        DataDirectory.open(
            config, platform.disk(), platform.random(), platform.capacities(), () -> {});
    rowMemory = new MemoryPool(platform.capacities(), memberId);
    context = new MemberContext(memberId, config, clock, platform.waker(), transport);
    runner = new ProcessorRunner(context);
    agent =
        new PartitionAgent(
            context,
            new HostClocks(directory.getNodeId(), platform.clock(), platform.wallClock()),
            directory,
            directory.getNodeId(),
            rowMemory,
            new LogMemory(rowMemory),
            runner,
            new ConflationPolicy(context));
    reader = new MessageReader(config.getPartitionCount());
    inboxes = new ExpandableRingBuffer[memberCount];
    for (int index = 0; index < memberCount; index++) {
      inboxes[index] = new ExpandableRingBuffer(0, MAX_INBOX_LENGTH, true);
    }
  }

  /** Returns the member, whose caller id equals its member id. */
  Member describeMember() {
    long memberId = context.getMemberId();
    return Member.createLocal(context.getConfig(), memberId, directory.getNodeId(), memberId)
        .withState(MemberState.UP, (int) memberId);
  }

  void onClusterState(ClusterState state) {
    context.getDeclarationGate().updateCatalog(state.getCatalog());
    runner.onClusterState(state);
    agent.onClusterState(state);
  }

  void addMessage(long sourceId, DirectBuffer buffer, int offset, int length) {
    inboxes[(int) sourceId - 1].append(buffer, offset, length);
  }

  void runCycle(long tickIntervalNs, boolean isTick, long nextTickNs) {
    context.beginCycle(tickIntervalNs, 0);
    for (senderId = 1; senderId <= inboxes.length; senderId++) {
      inboxes[(int) senderId - 1].consume(consumer, Integer.MAX_VALUE);
    }
    agent.serveRequests(isTick);
    agent.replicateEntries(isTick);
    if (isTick) {
      agent.publishTick();
    } else {
      agent.publishEarly(nextTickNs);
    }
    if (isTick) {
      agent.doBackgroundWork();
    }
  }

  int getPrimaryCount() {
    return agent.getPrimaryCount();
  }

  @Override
  public void close() {
    CloseHelper.closeAll(
        directory, platform.waker(), platform.endpoint(), platform.rings(), rowMemory);
  }

  private boolean onMessage(MutableDirectBuffer buffer, int offset, int length, int headOffset) {
    byte type = reader.wrap(buffer, offset, length).getByte();
    switch (type) {
      case MessageType.REQUESTS -> agent.onCallerMessage(senderId, reader);
      case MessageType.APPEND -> agent.onAppend(senderId, reader);
      case MessageType.APPEND_ACK -> agent.onAck(senderId, reader);
      case MessageType.FENCE -> agent.onFence(senderId, reader);
      case MessageType.FENCE_REPLY -> agent.onFenceReply(senderId, reader);
      case MessageType.FETCH -> agent.onFetch(senderId, reader);
      default -> throw new IllegalStateException("message type=" + type + " is unexpected");
    }
    return true;
  }
}
