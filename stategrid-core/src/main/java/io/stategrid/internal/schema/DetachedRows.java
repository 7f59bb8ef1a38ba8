package io.stategrid.internal.schema;

import io.stategrid.ReadStatus;
import io.stategrid.Row;

/**
 * The private rows of a read that outlasts the local attempt. The agent works on these, and never
 * on the application's rows, which the application may reuse as soon as it gives up waiting.
 */
public final class DetachedRows {
  private final long readerId = AccessGuard.getThreadId();
  private final RowBuffer<?>[] originals;
  private final RowBuffer<?>[] copies;
  private final long[] stamps;

  /** Copies the keys of {@code rows}. */
  public DetachedRows(Row<?>[] rows) {
    originals = new RowBuffer<?>[rows.length];
    copies = new RowBuffer<?>[rows.length];
    stamps = new long[rows.length];
    for (int index = 0; index < rows.length; index++) {
      RowBuffer<?> original = (RowBuffer<?>) rows[index];
      originals[index] = original;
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
    for (int index = 0; index < originals.length; index++) {
      requireUnchanged(originals[index].getStamp() == stamps[index]);
    }
    RowBuffer.beginReadInto(originals, readerId);
    try {
      for (int index = 0; index < originals.length; index++) {
        requireUnchanged(originals[index].isFirstWriteSince(stamps[index]));
      }
      for (int index = 0; index < originals.length; index++) {
        originals[index].getData().copyContent(copies[index].getData());
      }
    } finally {
      RowBuffer.endReadInto(originals, status);
    }
  }

  private static void requireUnchanged(boolean isUnchanged) {
    if (!isUnchanged) {
      throw new IllegalStateException("a row was changed before its read had completed");
    }
  }
}
