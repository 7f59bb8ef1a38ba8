package io.stategrid.internal.schema;

import io.stategrid.ReadStatus;
import io.stategrid.Row;
import java.util.Arrays;

/**
 * The private rows of a read that outlasts the local attempt. The agent works on these, and never
 * on the application's rows, which the application may reuse as soon as it gives up waiting.
 */
public final class DetachedRows {
  private final long readerId = AccessGuard.getThreadId();
  private final RowBuffer<?>[] originals;
  private final RowBuffer<?>[] copies;
  private final long[] stamps;

  /**
   * Copies the keys of {@code rows}.
   *
   * @param isAsynchronous whether another thread than this one will call {@link #copyBack}
   */
  public DetachedRows(Row<?>[] rows, boolean isAsynchronous) {
    originals = Arrays.copyOf(rows, rows.length, RowBuffer[].class);
    if (isAsynchronous) {
      for (RowBuffer<?> original : originals) {
        original.prepareDeliveryByOtherThread();
      }
    }
    copies = new RowBuffer<?>[rows.length];
    stamps = new long[rows.length];
    for (int index = 0; index < rows.length; index++) {
      RowBuffer<?> original = originals[index];
      copies[index] = new RowBuffer<>(original.getTable());
      long stamp = original.beginKeyCopy();
      stamps[index] = original.getStamp();
      copies[index].getData().copyKey(original.getData());
      original.endRead(stamp);
    }
  }

  public Row<?>[] getCopies() {
    return copies;
  }

  /**
   * Copies the answer to the application's rows, if {@code status} says that there is one.
   *
   * @throws IllegalStateException if the application has changed one of them since the call
   */
  public void copyBack(ReadStatus status) {
    if (status != ReadStatus.PRESENT && status != ReadStatus.ABSENT) {
      return;
    }
    int count = 0;
    ReadStatus copiedStatus = ReadStatus.STALE;
    try {
      for (; count < originals.length; count++) {
        if (!originals[count].tryBeginDelivery(stamps[count], readerId)) {
          throw new IllegalStateException("a row was changed before its read had completed");
        }
      }
      for (int index = 0; index < count; index++) {
        originals[index].getData().copyContent(copies[index].getData());
      }
      copiedStatus = status;
    } finally {
      RowBuffer.endReadInto(originals, count, copiedStatus);
    }
  }
}
