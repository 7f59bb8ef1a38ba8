package io.stategrid.internal.caller;

import io.stategrid.Limits;
import io.stategrid.Processor;
import io.stategrid.internal.schema.RecordLayout;

/**
 * The recent mean length of the log entries of one processor. A short request can write 48 KiB and
 * return 4 KiB, which its primary must replicate, broadcast and keep.
 */
final class EntryLengthEstimate {
  private static final int SMOOTHING_DIVISOR = 16;

  /**
   * The least estimate if a result has a variable length. Results can then grow from one call to
   * the next, and this limits those of a full window to seven times its bytes.
   */
  private static final int MIN_VARIABLE_LENGTH = 768;

  private final int minLength;

  /** The first burst is small, because nothing is known about its entries. */
  private int meanLength = Limits.MAX_RESULT_LENGTH;

  EntryLengthEstimate(Processor<?, ?> processor) {
    boolean hasVariableResult =
        RecordLayout.of(processor.getResultSchema()).components().stream()
            .anyMatch(component -> component.kind().isVariableLength());
    minLength = hasVariableResult ? MIN_VARIABLE_LENGTH : 0;
  }

  int getExpectedLength() {
    return Math.max(minLength, meanLength);
  }

  void recordEntry(int entryLength) {
    meanLength += Math.floorDiv(entryLength - meanLength, SMOOTHING_DIVISOR);
  }
}
