package io.stategrid.internal.caller;

import io.stategrid.Limits;
import io.stategrid.Processor;
import io.stategrid.internal.schema.RecordLayout;

/**
 * The bytes that the log entries of one processor recently cost a send window. A short request can
 * write 48 KiB and return 4 KiB, which its primary must replicate, broadcast and keep.
 */
final class EntryLengthEstimate {
  private static final int SMOOTHING_DIVISOR = 16;

  /** A full window has 2 MiB of writes, which fit a backup's socket buffer. */
  private static final int WRITE_DIVISOR = 8;

  /** Results weigh more, because every replica keeps them on its heap. */
  private static final int RESULT_DIVISOR = 2;

  /** The fixed charge of a request covers this much, which an entry of 256 bytes costs. */
  private static final int ORDINARY_CHARGE_BYTES = 32;

  /** A result of variable length can grow from one call to the next, before any is measured. */
  private static final int MIN_VARIABLE_CHARGE_BYTES = 200;

  private final int minChargeBytes;

  /** The first burst is small, because nothing is known about its entries. */
  private int meanChargeBytes = Limits.MAX_RESULT_LENGTH;

  EntryLengthEstimate(Processor<?, ?> processor) {
    boolean hasVariableResult =
        RecordLayout.of(processor.getResultSchema()).components().stream()
            .anyMatch(component -> component.kind().isVariableLength());
    minChargeBytes = hasVariableResult ? MIN_VARIABLE_CHARGE_BYTES : 0;
  }

  /** Returns what a call is charged beyond its request. */
  int getChargeBytes() {
    return Math.max(minChargeBytes, meanChargeBytes - ORDINARY_CHARGE_BYTES);
  }

  /** Records an entry, whose {@code entryLength} includes its {@code resultLength}. */
  void recordEntry(int entryLength, int resultLength) {
    int chargeBytes = (entryLength - resultLength) / WRITE_DIVISOR + resultLength / RESULT_DIVISOR;
    meanChargeBytes += Math.floorDiv(chargeBytes - meanChargeBytes, SMOOTHING_DIVISOR);
  }
}
