package io.stategrid.internal.transfer;

import io.stategrid.internal.platform.StreamSocket;
import io.stategrid.internal.platform.StreamTask;
import io.stategrid.internal.platform.StreamWorker;
import io.stategrid.internal.wire.MalformedMessageException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One end of a transfer. The {@link TransferDispatcher} runs its steps until the request has been
 * accepted, and then starts a thread for it.
 */
abstract class Connection implements StreamTask {
  /** How soon a source without a record, or a sink without space, is called again. */
  static final long POLL_INTERVAL_NS = 1_000_000;

  /** How often a waiting connection checks its timeout and its cancellation. */
  static final long CHECK_INTERVAL_NS = 20_000_000;

  static final long HANDSHAKE_TIMEOUT_NS = 1_000_000_000;

  final TransferDispatcher dispatcher;

  // The agent reads these only after they have been set.
  TransferKind kind = TransferKind.COPY;
  int partitionId;
  long peerMemberId;
  long startTimeNs;
  volatile long expectedLength;

  private final AtomicLong payloadByteCount = new AtomicLong();
  private @Nullable RecordStream stream;
  private volatile boolean isStreaming;
  private volatile boolean isFinished;
  private volatile @Nullable String failure;
  private long lastStepNs = Long.MAX_VALUE;
  private long lastByteCount;
  private long stalledNs;
  private long resumeTimeNs = Long.MIN_VALUE;

  Connection(TransferDispatcher dispatcher) {
    this.dispatcher = dispatcher;
  }

  /** Opens or takes over the socket, in the first step. */
  abstract StreamSocket openSocket() throws IOException;

  /** Does some work after the greetings, and returns like {@link #runStep}. */
  abstract long advance(RecordStream stream, StreamWorker worker, long nowNs)
      throws IOException, GeneralSecurityException;

  /** Returns for how long an accepted transfer may wait for its peer without any progress. */
  abstract long getTimeoutNs();

  /** Closes the source or the sink. */
  abstract void releaseContent();

  abstract boolean isClient();

  /** Returns the length of the records that have been sent or taken. */
  public final long getByteCount() {
    return payloadByteCount.get();
  }

  /** Returns whether no thread uses the source or the sink any more. */
  public final boolean isFinished() {
    return isFinished;
  }

  /** Returns why the transfer has failed, or null. */
  public final @Nullable String getFailure() {
    return failure;
  }

  /** Ends the transfer within {@link #CHECK_INTERVAL_NS}. Any thread. */
  final void fail(String reason) {
    if (failure == null && !isFinished) {
      failure = reason;
    }
  }

  final boolean isStreaming() {
    return isStreaming;
  }

  final void beginStreaming() {
    isStreaming = true;
  }

  /** Counts a record, and delays the next one as the member's rate demands. */
  final void countRecord(int length, long nowNs) {
    payloadByteCount.addAndGet(length);
    resumeTimeNs = dispatcher.getPacer().chargeRecord(length, nowNs);
  }

  /** Excludes the time since the last step from the timeout, because the peer is not its cause. */
  final void resetTimeout() {
    stalledNs = 0;
  }

  @Override
  public final long runStep(StreamWorker worker) {
    long nowNs = dispatcher.readClockNs();
    if (failure != null) {
      return DONE;
    }
    if (nowNs < resumeTimeNs) {
      return Math.min(resumeTimeNs - nowNs, CHECK_INTERVAL_NS);
    }
    try {
      if (stream == null) {
        stream = dispatcher.openStream(openSocket(), isClient());
      }
      long delayNs =
          stream.exchangeGreetings(worker) ? advance(stream, worker, nowNs) : CHECK_INTERVAL_NS;
      if (delayNs != DONE) {
        checkProgress(stream.getByteCount(), nowNs);
      }
      return delayNs;
    } catch (IOException | GeneralSecurityException | MalformedMessageException exception) {
      fail(describeException(exception));
      return DONE;
    }
  }

  @Override
  public final void onStop() {
    if (stream != null) {
      dispatcher.closeStream(stream);
      stream = null;
    }
    releaseContent();
    isFinished = true;
    dispatcher.wakeAgent();
  }

  static String describeException(Exception exception) {
    return Objects.requireNonNullElse(exception.getMessage(), exception.toString());
  }

  /** A long gap between two steps is a pause of this process, so it hardly counts. */
  private void checkProgress(long byteCount, long nowNs) throws IOException {
    long gapNs = nowNs < lastStepNs ? 0 : Math.min(nowNs - lastStepNs, 2 * CHECK_INTERVAL_NS);
    lastStepNs = nowNs;
    stalledNs = byteCount == lastByteCount || !isStreaming ? stalledNs + gapNs : 0;
    lastByteCount = byteCount;
    long timeoutNs = isStreaming ? getTimeoutNs() : HANDSHAKE_TIMEOUT_NS;
    if (stalledNs > timeoutNs) {
      throw new IOException(
          "no %s within %d ms"
              .formatted(isStreaming ? "progress" : "reply", timeoutNs / 1_000_000));
    }
  }
}
