package io.stategrid.internal.caller;

/**
 * Decides when an idle channel reports the results that it has received. The replicas keep a result
 * until then, or until the next request. A receipt is not acknowledged, so it is sent a few times.
 */
final class ResultReceipt {
  /** Fewer bytes of results are not worth a log entry. */
  private static final int MIN_BYTE_COUNT = 32 << 10;

  private static final int RECORD_OVERHEAD_BYTES = 32;
  private static final long FIRST_REPEAT_DELAY_NS = 100_000_000;
  private static final int MAX_SEND_COUNT = 8;

  private long byteCount;
  private int sendCount;
  private long nextSendNs;

  void addResult(int length) {
    byteCount += RECORD_OVERHEAD_BYTES + length;
  }

  /** Forgets the results so far, because a request has reported them. */
  void clear() {
    byteCount = 0;
    sendCount = 0;
    nextSendNs = 0;
  }

  long getDueTimeNs() {
    return byteCount >= MIN_BYTE_COUNT && sendCount < MAX_SEND_COUNT ? nextSendNs : Long.MAX_VALUE;
  }

  void recordSend(long nowNs) {
    nextSendNs = nowNs + (FIRST_REPEAT_DELAY_NS << sendCount++);
  }
}
