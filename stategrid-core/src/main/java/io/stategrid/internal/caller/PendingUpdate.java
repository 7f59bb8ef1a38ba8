package io.stategrid.internal.caller;

import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.Value;
import io.stategrid.internal.clock.ClockBounds;
import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.schema.RowBuffer;
import io.stategrid.internal.schema.ValueBuffer;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One update from its submission to its completion. The submitting thread, the agent and the
 * completing thread own it in turn, and pass it through queues. One array holds the arguments and
 * then the result.
 */
public abstract class PendingUpdate extends CompletionData {
  private long routingKey;

  // Agent state.
  long deadlineNs;
  long sendRunTimeNs;
  boolean isResolved;
  boolean isCancelled;

  /** The request has not been sent, or is known to be missing. */
  boolean isSendDue;

  @Nullable SendWindow window;
  int chargedBytes;

  /** Null for a put or delete, whose entry is about as long as its request. */
  @Nullable EntryLengthEstimate entryEstimate;

  int epoch;
  long releaseTimeNs;
  @Nullable ClockBounds bounds;

  /** Hands the completed update to its submitter. The agent calls it, so it must not block. */
  protected abstract void deliver();

  /** Makes this a call of {@code processor}. */
  public final void setCall(
      Processor<?, ?> processor, long routingKey, Value<?> arguments, long correlationId) {
    ValueBuffer<?> value = ValueBuffer.from(arguments);
    this.processor = processor;
    this.routingKey = routingKey;
    this.correlationId = correlationId;
    long stamp = value.beginCopy();
    setPayloadLength(value.getEncodedLength());
    System.arraycopy(value.getData().getValueBytes(), 0, payload, 0, payloadLength);
    value.endRead(stamp);
  }

  /**
   * Makes this a put of {@code row}, or a delete if it does not exist. It rewraps {@code encoder}.
   */
  public final void setWrite(
      long routingKey, Row<?> row, long correlationId, UnsafeBuffer encoder) {
    RowBuffer<?> source = RowBuffer.from(row);
    RowData data = source.getData();
    this.processor = null;
    this.routingKey = routingKey;
    this.correlationId = correlationId;
    long stamp = source.beginCopy();
    // This throws for the row of a refused read, which would otherwise become a delete.
    int valueLength = source.getEncodedLength();
    // The primary keeps the components that a put lacks, so this one sets exactly those it knows.
    int missingLength = source.findMissingLength();
    setPayloadLength(RowRecord.getEncodedKeyLength(data) + valueLength + missingLength);
    encoder.wrap(payload);
    RowRecord.encodePrefix(data, valueLength, encoder, 0);
    if (missingLength > 0) {
      RowRecord.padValue(encoder, 0, missingLength);
    }
    source.endRead(stamp);
  }

  /** Makes this a call, or a write without a processor, of the first {@code length} bytes. */
  protected final void setEncodedRequest(
      @Nullable Processor<?, ?> processor, long routingKey, byte[] bytes, int length) {
    this.processor = processor;
    this.routingKey = routingKey;
    setPayloadLength(length);
    System.arraycopy(bytes, 0, payload, 0, length);
  }

  /** Lets the agent take this update from its queue. Returns false if it has been withdrawn. */
  protected boolean tryTake() {
    return true;
  }

  final void setCorrelationId(long correlationId) {
    this.correlationId = correlationId;
  }

  /** Returns null for a put or delete. */
  final @Nullable Processor<?, ?> getProcessor() {
    return processor;
  }

  public final boolean isLowPriority() {
    return processor != null && processor.isLowPriority();
  }

  final long getRoutingKey() {
    return routingKey;
  }

  /** Returns the bytes of heap that the arguments take. */
  public final int getPayloadCapacity() {
    return payload.length;
  }

  final int getPayloadLength() {
    return payloadLength;
  }

  /** Loads fields from both ends of this object, and returns a meaningless word. */
  final long loadFields() {
    return correlationId + releaseTimeNs + (bounds == null ? 0 : 1);
  }

  /** Loads both ends of the payload, and returns a meaningless word. */
  final long loadPayload() {
    return payload[payload.length - 1];
  }

  /** Encodes the request as an element of a REQUESTS message. */
  final void writeRequest(MessageWriter writer) {
    int processorId = processor == null ? ProcessorRunner.WRITE_PROCESSOR_ID : processor.getId();
    writer
        .putInt(isCancelled ? ProcessorRunner.CANCELLED_PROCESSOR_ID : processorId)
        .putLong(routingKey)
        .putShort(payloadLength)
        .putBytes(payload, payloadLength);
  }

  @Override
  public final void setFailure(Outcome outcome, String error) {
    super.setFailure(outcome, error);
    bounds = null;
  }
}
