package io.stategrid.scenario.history;

import java.util.stream.LongStream;

/**
 * Sums over all updates of each book, in constant space, for a history that records only a sample
 * of them. They show whether the counters were unique and gapless, and whether the final values are
 * the sum of the acknowledged effects.
 */
final class BookSummaries {
  // The fields of one book, in the order of their record fields from RecordLayout.END.
  private static final int HIGHEST_SEQUENCE = 0;
  private static final int APPLIED_COUNT = 1;
  private static final int SEQUENCE_HASH = 2;
  private static final int EFFECT_HASH = 3;
  private static final int UNRECORDED_COUNT = 4;
  static final int FIELD_COUNT = 5;

  private final long[] fields;

  BookSummaries(int bookCount) {
    fields = new long[bookCount * FIELD_COUNT];
  }

  /** Adds an applied update; {@code change} is the argument of a fill or reservation, else 0. */
  void addAppliedUpdate(int book, int key, int sequence, long change) {
    mergeField(book, HIGHEST_SEQUENCE, sequence);
    mergeField(book, APPLIED_COUNT, 1);
    mergeField(book, SEQUENCE_HASH, BitMixer.mixBits(sequence));
    mergeField(book, EFFECT_HASH, BookDigest.hashEffect(key, change));
  }

  void countUnrecordedUpdate(int book) {
    mergeField(book, UNRECORDED_COUNT, 1);
  }

  long getUnrecordedCount(int book) {
    return getField(book, UNRECORDED_COUNT);
  }

  long getField(int book, int field) {
    return fields[book * FIELD_COUNT + field];
  }

  void mergeField(int book, int field, long value) {
    long current = getField(book, field);
    fields[book * FIELD_COUNT + field] =
        field == HIGHEST_SEQUENCE ? Math.max(current, value) : current + value;
  }

  /**
   * Adds the violations that the sums prove to {@code history}.
   *
   * @param isComplete whether the sums include every acknowledged update
   */
  void checkBook(BookHistory history, boolean isComplete) {
    long highestSequence = getField(history.book, HIGHEST_SEQUENCE);
    long appliedCount = getField(history.book, APPLIED_COUNT);
    long missingCount = highestSequence - appliedCount;
    if (missingCount < 0) {
      history.report(
          ViolationKind.SPLIT_BRAIN,
          -missingCount,
          () ->
              "%d acknowledged updates have counters up to %d"
                  .formatted(appliedCount, highestSequence));
    } else if (isComplete && missingCount > history.unknown.size()) {
      history.report(
          ViolationKind.DUPLICATED,
          missingCount - history.unknown.size(),
          () ->
              "%d counters were taken by no acknowledged update, but only %d outcomes are unknown"
                  .formatted(missingCount, history.unknown.size()));
    } else if (isComplete && missingCount == 0) {
      checkGaplessBook(history, highestSequence);
    }
  }

  private void checkGaplessBook(BookHistory history, long highestSequence) {
    long expectedHash = LongStream.rangeClosed(1, highestSequence).map(BitMixer::mixBits).sum();
    if (getField(history.book, SEQUENCE_HASH) != expectedHash) {
      history.report(
          ViolationKind.SPLIT_BRAIN,
          () -> "the acknowledged counters are not 1 to " + highestSequence + ", once each");
      return;
    }
    BookDigest digest = BookDigest.compute(history);
    if (digest.finalSequence() != BookDigest.NO_FINAL_UPDATE
        && digest.highestSequence() == highestSequence
        && digest.unreadRowCount() == 0
        && digest.finalEffectHash() != getField(history.book, EFFECT_HASH)) {
      history.report(
          ViolationKind.LOST,
          () -> "the final values differ from the sum of the acknowledged fills and reservations");
    }
  }
}
