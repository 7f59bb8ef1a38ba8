package io.stategrid.internal.caller;

import io.stategrid.Completion;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.Value;
import io.stategrid.internal.log.EntryKind;
import io.stategrid.internal.schema.ValueBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The outcome and the encoded result of one update. For one thread while it changes. */
public class CompletionData implements Completion {
  private static final int INITIAL_CAPACITY = 16;
  private static final int MAX_UNTRIMMED_CAPACITY = 256;

  byte[] payload = new byte[INITIAL_CAPACITY];
  int payloadLength;
  @Nullable Processor<?, ?> processor;
  long correlationId;
  private Outcome outcome = Outcome.UNKNOWN;
  private boolean hasResult;
  private long version;
  private @Nullable String localError;

  CompletionData() {}

  /** Replaces this content with that of a completed {@code source}, and shares no array with it. */
  final void copyContent(CompletionData source) {
    // After a local failure, the payload still has the arguments.
    setPayloadLength(source.localError == null ? source.payloadLength : 0);
    System.arraycopy(source.payload, 0, payload, 0, payloadLength);
    processor = source.processor;
    correlationId = source.correlationId;
    outcome = source.outcome;
    hasResult = source.hasResult;
    version = source.version;
    localError = source.localError;
  }

  /** Records the committed result of log entry {@code index}. */
  final void setResult(byte kind, long index, DirectBuffer buffer, int offset, int length) {
    outcome = kind == EntryKind.APPLIED ? Outcome.APPLIED : Outcome.REJECTED;
    hasResult = kind != EntryKind.FAILED;
    version = index;
    localError = null;
    setPayloadLength(length);
    buffer.getBytes(offset, payload, 0, length);
  }

  /** Ends the update without a result. */
  public void setFailure(Outcome outcome, String error) {
    this.outcome = outcome;
    hasResult = false;
    version = 0;
    localError = error;
  }

  @Override
  public final long getCorrelationId() {
    return correlationId;
  }

  @Override
  public final Outcome getOutcome() {
    return outcome;
  }

  @Override
  public final long getVersion() {
    return version;
  }

  @Override
  public final boolean hasResult() {
    return hasResult && processor != null;
  }

  @Override
  public final <R> void copyResultTo(Value<R> target) {
    if (!hasResult || processor == null) {
      throw new GridException("the update has no result: outcome=" + outcome + ", " + getError());
    }
    ValueBuffer<R> value = ValueBuffer.from(target);
    Class<?> resultType = processor.getResultSchema().getRecordType();
    if (value.getSchema().getRecordType() != resultType) {
      throw new IllegalArgumentException(
          "target has type=%s, but processor %s returns type=%s"
              .formatted(
                  value.getSchema().getRecordType().getName(),
                  processor.getName(),
                  resultType.getName()));
    }
    value.fill(payload, payloadLength);
  }

  @Override
  public final @Nullable String getError() {
    if (hasResult || localError != null) {
      return localError;
    }
    String operation =
        processor == null
            ? "the write"
            : "processor " + processor.getName() + " version " + processor.getVersion();
    return operation + " failed: " + new String(payload, 0, payloadLength, StandardCharsets.UTF_8);
  }

  /** Frees the space of long arguments. The agent calls it once the update has its outcome. */
  protected final void trimPayload() {
    payloadLength = localError == null ? payloadLength : 0;
    if (payload.length > Math.max(MAX_UNTRIMMED_CAPACITY, 2 * payloadLength)) {
      payload = Arrays.copyOf(payload, Math.max(INITIAL_CAPACITY, payloadLength));
    }
  }

  final void setPayloadLength(int length) {
    if (length > payload.length) {
      payload = new byte[BitUtil.findNextPositivePowerOfTwo(length)];
    }
    payloadLength = length;
  }
}
