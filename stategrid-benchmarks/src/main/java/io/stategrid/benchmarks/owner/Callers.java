package io.stategrid.benchmarks.owner;

import io.stategrid.Processor;
import io.stategrid.internal.log.EntryKind;
import io.stategrid.internal.protocol.Partitioner;
import io.stategrid.internal.protocol.ResultRecord;
import io.stategrid.internal.schema.ValueBuffer;
import io.stategrid.internal.transport.Transport;
import io.stategrid.internal.wire.MessageReader;
import io.stategrid.internal.wire.MessageType;
import io.stategrid.internal.wire.MessageWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** Encodes the requests of all callers of one primary, and checks their results. */
final class Callers implements Workload.RequestSink {
  /** One caller's requests to one partition. */
  private static final class Channel {
    final int callerId;
    final MessageWriter writer;
    long nextSequence = 1;
    long awaitedSequence = 1;

    Channel(int callerId, Transport transport) {
      this.callerId = callerId;
      writer = new MessageWriter(transport);
    }
  }

  private final int partitionCount;
  private final Channel[] channels;
  private final List<Channel> waitingChannels = new ArrayList<>();
  private final Int2ObjectHashMap<ValueBuffer<?>> argumentBuffers = new Int2ObjectHashMap<>();
  private int selectedCallerId = 1;
  private long pendingCount;

  Callers(int callerCount, int partitionCount, Transport transport) {
    this.partitionCount = partitionCount;
    channels = new Channel[callerCount * partitionCount];
    Arrays.setAll(channels, index -> new Channel(1 + index / partitionCount, transport));
  }

  /** Selects the caller of the next requests. */
  void selectCaller(int callerId) {
    selectedCallerId = callerId;
  }

  /** Returns the number of requests without a result. */
  long getPendingCount() {
    return pendingCount;
  }

  @Override
  @SuppressWarnings("unchecked") // A processor has one type of arguments.
  public <A> void addRequest(Processor<A, ?> processor, long routingKey, A arguments) {
    ValueBuffer<A> value =
        (ValueBuffer<A>)
            argumentBuffers.computeIfAbsent(
                processor.getId(), _ -> new ValueBuffer<>(processor.getArgumentSchema()));
    value.set(arguments);
    int partitionId = Partitioner.getPartitionId(routingKey, partitionCount);
    Channel channel = getChannel(selectedCallerId, partitionId);
    if (channel.writer.getPosition() == 0) {
      waitingChannels.add(channel);
      channel.writer.begin(MessageType.REQUESTS, partitionId).putInt(channel.callerId);
      channel.writer.putLong(channel.awaitedSequence).putLong(channel.nextSequence);
    }
    int length = value.getEncodedLength();
    channel.writer.putInt(processor.getId()).putLong(routingKey).putShort(length);
    channel.writer.putBytes(value.getData().getValueBytes(), length);
    channel.nextSequence++;
    pendingCount++;
  }

  void sendRequests(Owner primary) {
    for (Channel channel : waitingChannels) {
      MessageWriter writer = channel.writer;
      primary.addMessage(1, writer.getBuffer(), 0, writer.getPosition());
      writer.setPosition(0);
    }
    waitingChannels.clear();
  }

  /** Handles RESULTS, after its type. Each request must have one result, in order. */
  void onResults(MessageReader reader) {
    int callerId = reader.getInt();
    reader.skip(Long.BYTES);
    DirectBuffer buffer = reader.getBuffer();
    while (reader.getRemainingLength() > 0) {
      int result = ResultRecord.readValid(reader);
      Channel channel = getChannel(callerId, ResultRecord.getPartitionId(buffer, result));
      long sequence = ResultRecord.getSequence(buffer, result);
      byte kind = ResultRecord.getKind(buffer, result);
      if (sequence != channel.awaitedSequence++ || kind != EntryKind.APPLIED) {
        throw new IllegalStateException("unexpected sequence=" + sequence + " or kind=" + kind);
      }
      pendingCount--;
    }
  }

  private Channel getChannel(int callerId, int partitionId) {
    return channels[(callerId - 1) * partitionCount + partitionId];
  }
}
