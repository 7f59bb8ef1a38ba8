package io.stategrid.internal.node;

import io.stategrid.internal.backup.ExportAgent;
import io.stategrid.internal.caller.ReadForwarder;
import io.stategrid.internal.caller.UpdateAgent;
import io.stategrid.internal.cluster.ClusterAgent;
import io.stategrid.internal.copy.HostCopy;
import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.listener.ListenerAgent;
import io.stategrid.internal.memory.RowMemoryMonitor;
import io.stategrid.internal.partition.PartitionAgent;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MalformedMessageException;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.stream.ConflationPolicy;
import io.stategrid.internal.stream.Frame;
import io.stategrid.internal.transport.MessageHandler;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;

/** Passes each message that a member receives to the component that handles its type. */
final class MessageDispatcher implements MessageHandler {

  private final MemberContext context;
  private final ClusterAgent cluster;
  private final PartitionAgent partitions;
  private final ProcessorRunner runner;
  private final HostCopy hostCopy;
  private final ListenerAgent listeners;
  private final Frame frame = new Frame();
  private final UpdateAgent updates;
  private final ReadForwarder forwarder;
  private final ExportAgent exports;
  private final ConflationPolicy conflation;
  private final RowMemoryMonitor rowMemoryMonitor;
  private final ClosedLoopDetector closedLoop;
  private final RoundTrigger roundTrigger;
  private final LongConsumer statisticsRequestHandler;
  private final MessageReader reader;

  MessageDispatcher(
      MemberContext context,
      ClusterAgent cluster,
      PartitionAgent partitions,
      ProcessorRunner runner,
      HostCopy hostCopy,
      ListenerAgent listeners,
      UpdateAgent updates,
      ReadForwarder forwarder,
      ExportAgent exports,
      ConflationPolicy conflation,
      RowMemoryMonitor rowMemoryMonitor,
      ClosedLoopDetector closedLoop,
      RoundTrigger roundTrigger,
      LongConsumer statisticsRequestHandler) {
    this.closedLoop = closedLoop;
    this.roundTrigger = roundTrigger;
    this.context = context;
    this.cluster = cluster;
    this.partitions = partitions;
    this.runner = runner;
    this.hostCopy = hostCopy;
    this.listeners = listeners;
    this.updates = updates;
    this.forwarder = forwarder;
    this.exports = exports;
    this.conflation = conflation;
    this.rowMemoryMonitor = rowMemoryMonitor;
    this.statisticsRequestHandler = statisticsRequestHandler;
    reader = new MessageReader(context.getConfig().getPartitionCount());
  }

  @Override
  public void onMessage(long sourceId, DirectBuffer buffer, int offset, int length) {
    if (length > 0 && buffer.getByte(offset) < MessageType.FIRST_DATA_PLANE_TYPE) {
      cluster.onMessage(sourceId, buffer, offset, length);
      return;
    }
    try {
      dispatchMessage(sourceId, reader.wrap(buffer, offset, length).getByte());
    } catch (MalformedMessageException exception) {
      context.reportMalformedMessage(sourceId, exception);
    }
  }

  private void dispatchMessage(long sourceId, byte type) {
    switch (type) {
      case MessageType.FRAME -> {
        if (hostCopy.isWriting() || listeners.hasSubscriptions()) {
          frame.readFrom(reader);
          if (frame.isHeartbeat()) {
            roundTrigger.onHeartbeat(sourceId);
          }
          hostCopy.onFrame(sourceId, frame);
          listeners.onFrame(sourceId, frame);
        }
      }
      case MessageType.CHANGES -> listeners.onChanges(reader.getPartitionId(), reader);
      case MessageType.FRAME_AGE -> partitions.getReleaseDelayPolicy().onReport(sourceId, reader);
      case MessageType.STATISTICS_REQUEST -> statisticsRequestHandler.accept(reader.getLong());
      case MessageType.COPY_CANDIDATE -> hostCopy.onCandidate(sourceId, reader);
      case MessageType.COPY_STALL -> hostCopy.onStall();
      case MessageType.READ_RESULT -> forwarder.onResult(sourceId, reader);
      case MessageType.CLOSED_LOOP -> closedLoop.onAnnouncement();
      case MessageType.EVERY_CHANGE -> conflation.onAnnouncement(reader);
      case MessageType.ROW_MEMORY -> partitions.onRowMemory(sourceId, reader);
      case MessageType.RESTORE_PROGRESS -> context.increment(Counter.RESTORE_STEPS);
      case MessageType.ROW_USAGE -> rowMemoryMonitor.onNeighborUsage(sourceId, reader);
      case MessageType.BLOCKING_CALLS -> runner.getQuarantine().onBlockingCalls(sourceId, reader);
      case MessageType.RESULTS -> updates.onResults(sourceId, reader);
      case MessageType.REQUEST_GAP -> updates.onGap(reader.getPartitionId(), reader);
      case MessageType.CALL_RUNNING -> updates.onCallRunning(reader.getPartitionId(), reader);
      case MessageType.FETCH_ENTRIES, MessageType.FETCH_CHUNK -> {
        int partitionId = reader.getPartitionId();
        if (reader.getBoolean()) {
          hostCopy.onFetchResponse(type, sourceId, partitionId, reader);
        } else if (!exports.tryHandleResponse(type, sourceId, partitionId, reader)) {
          partitions.getFollower(partitionId).onResponse(type, sourceId, reader);
        }
      }
      default -> partitions.onMessage(type, sourceId, reader.getPartitionId(), reader);
    }
  }
}
