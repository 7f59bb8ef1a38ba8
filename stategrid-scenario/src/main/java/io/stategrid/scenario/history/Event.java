package io.stategrid.scenario.history;

import java.util.Locale;

/**
 * A decoded update, or one row of a read.
 *
 * @param callerIndex the index of the event's history among those that are checked together
 * @param status {@code APPLIED} for a read
 * @param isFinal whether the event belongs to the final check
 * @param key the position, or the limit row for a reservation; see {@link KeySpace}
 * @param sequence the book counter in an update's result, or that of the row's last write
 * @param ordinal an update's index in its caller's submission order; for a read, the highest
 *     sequence among the rows that were read together
 * @param startNs a time before the call
 * @param endNs a time after the outcome was received
 * @param argument the mark's price, the fill's quantity or the reserved amount
 * @param amount the returned quantity of a position, or exposure or used amount of a book's row
 * @param markPrice the returned price of a position, or 0
 * @param exposure the book's exposure after a mark or a fill
 */
record Event(
    History history,
    int recordIndex,
    int callerIndex,
    EventType type,
    UpdateStatus status,
    boolean isFinal,
    int key,
    int sequence,
    int ordinal,
    long startNs,
    long endNs,
    long argument,
    long executionId,
    long amount,
    long markPrice,
    long exposure) {

  boolean isRead() {
    return type == EventType.READ;
  }

  boolean isAppliedUpdate() {
    return status == UpdateStatus.APPLIED && !isRead();
  }

  boolean isRejectedUpdate() {
    return status != UpdateStatus.APPLIED && status.hasResult();
  }

  /** Orders events by counter: the update that took it, reads of it, then rejections at it. */
  long getRank() {
    return 4L * sequence + (isRead() ? 1 : status == UpdateStatus.APPLIED ? 0 : 2);
  }

  @Override
  public String toString() {
    String call =
        isRead()
            ? "read"
            : "%s(%d) #%d %s"
                .formatted(type.name().toLowerCase(Locale.ROOT), argument, ordinal, status);
    return String.format(
        Locale.ROOT,
        "[%s%s by %s: key=%d counter=%d amount=%d price=%d, %.3f..%.3f ms]",
        isFinal ? "final " : "",
        call,
        history.getName(),
        key,
        sequence,
        amount,
        markPrice,
        startNs / 1e6,
        endNs / 1e6);
  }
}
