package io.stategrid.scenario.history;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * What one machine saw of one book, in a few bytes.
 *
 * @param highestSequence the highest counter in any result or read
 * @param acknowledgedSequence the highest counter in a result before the final check
 * @param effectHash the sum of each applied fill's and reservation's argument times its key's hash
 * @param finalSequence the counter that the first final update found, or {@link #NO_FINAL_UPDATE}
 * @param unreadRowCount the number of rows without a final read
 * @param finalEffectHash the same sum over the final reads' changes, if no row is unread
 */
record BookDigest(
    CounterRanges counters,
    int highestSequence,
    int acknowledgedSequence,
    int unknownCount,
    long effectHash,
    int finalSequence,
    int unreadRowCount,
    long finalEffectHash) {
  static final int NO_FINAL_UPDATE = Integer.MAX_VALUE;

  static BookDigest compute(BookHistory history) {
    CounterRanges counters = new CounterRanges();
    int acknowledgedSequence = 0;
    int finalSequence = NO_FINAL_UPDATE;
    long effectHash = 0;
    // In descending order, so that the ranges are allocated once.
    for (Event event : history.observed.reversed()) {
      if (event.isAppliedUpdate()) {
        counters.addSequence(event.sequence());
        effectHash +=
            event.type() == EventType.MARK ? 0 : hashEffect(event.key(), event.argument());
      }
      if (!event.isRead() && event.isFinal()) {
        finalSequence = event.sequence() - (event.isAppliedUpdate() ? 1 : 0);
      } else if (!event.isRead()) {
        acknowledgedSequence = Math.max(acknowledgedSequence, event.sequence());
      }
    }
    FinalStateCheck finalState = new FinalStateCheck(history);
    int unreadRowCount = (int) finalState.getUnreadRowCount();
    long finalEffectHash = 0;
    for (int row = BookHistory.LIMIT_ROW;
        unreadRowCount == 0 && row < history.getRowCount();
        row++) {
      Event read = finalState.getFinalRead(row);
      long initial = row == BookHistory.LIMIT_ROW ? 0 : history.state.getQuantity(read.key());
      finalEffectHash += hashEffect(read.key(), read.amount() - initial);
    }
    return new BookDigest(
        counters,
        history.observed.isEmpty() ? 0 : history.observed.getLast().sequence(),
        acknowledgedSequence,
        history.unknown.size(),
        effectHash,
        finalSequence,
        unreadRowCount,
        finalEffectHash);
  }

  void writeTo(DataOutput output) throws IOException {
    counters.writeTo(output);
    output.writeInt(highestSequence);
    output.writeInt(acknowledgedSequence);
    output.writeInt(unknownCount);
    output.writeLong(effectHash);
    output.writeInt(finalSequence);
    output.writeInt(unreadRowCount);
    output.writeLong(finalEffectHash);
  }

  static BookDigest readFrom(DataInput input) throws IOException {
    return new BookDigest(
        CounterRanges.readFrom(input),
        input.readInt(),
        input.readInt(),
        input.readInt(),
        input.readLong(),
        input.readInt(),
        input.readInt(),
        input.readLong());
  }

  static long hashEffect(int key, long change) {
    return (BitMixer.mixBits(key) | 1) * change;
  }
}
