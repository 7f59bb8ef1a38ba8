package io.stategrid.scenario.history;

import io.stategrid.scenario.history.CounterGaps.Candidate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replays a book in counter order, and compares each result and each sampled read with the model.
 * Across a gap, a row may differ from the model only by what the unknown updates can explain. The
 * model then adopts the observed value, also after a violation, so one defect is reported once.
 */
final class BookReplay {
  /** The model of one row. */
  private static final class RowState {
    final List<Candidate> candidates = new ArrayList<>(0);
    long amount;
    long markPrice;

    /** The counter as of which the values are exact. */
    int exactSequence;

    /** The last counter at which the row is known to have been written. */
    int writeSequence;

    /** The argument of the last fill or reservation. */
    long lastChange;
  }

  private final BookHistory history;
  private final CounterGaps gaps;
  private final boolean hasMissingCallers;
  private final RowState[] rows;
  private final RowState exposure;
  private final long limit;
  private int currentSequence;
  private int appliedSequence;

  /** The highest counter so far that belongs to a gap. */
  private int gapSequence;

  /** The highest counter so far at which any row may have changed in any way. */
  private int unconstrainedSequence;

  private BookReplay(BookHistory history, CounterGaps gaps, CheckOptions options) {
    this.history = history;
    this.gaps = gaps;
    hasMissingCallers = options.hasMissingCallers();
    limit = history.state.getLimit(history.book);
    rows = new RowState[history.getRowCount()];
    exposure = new RowState();
    rows[BookHistory.EXPOSURE_ROW] = exposure;
    rows[BookHistory.LIMIT_ROW] = new RowState();
    for (int i = BookHistory.LIMIT_ROW + 1; i < rows.length; i++) {
      int position = history.keys.getKey(history.book, i);
      rows[i] = new RowState();
      rows[i].amount = history.state.getQuantity(position);
      rows[i].markPrice = history.state.getMarkPrice(position);
      exposure.amount += computeExposure(rows[i].amount, rows[i].markPrice);
    }
    for (Candidate candidate : gaps.getCandidates()) {
      rows[history.getRowIndex(candidate.update)].candidates.add(candidate);
      if (candidate.update.type() != EventType.RESERVE) {
        exposure.candidates.add(candidate);
      }
    }
  }

  static void check(BookHistory history, CounterGaps gaps, CheckOptions options) {
    BookReplay replay = new BookReplay(history, gaps, options);
    for (Event event : history.observed) {
      replay.advanceTo(event);
      if (event.isRead()) {
        replay.checkRead(event);
      } else {
        replay.checkUpdate(event);
      }
    }
  }

  /** Returns a position's contribution to its book's exposure. */
  static long computeExposure(long quantity, long markPrice) {
    return quantity * markPrice;
  }

  private void advanceTo(Event event) {
    int sequence = event.sequence();
    int gapEnd = event.isAppliedUpdate() ? sequence - 1 : sequence;
    if (gapEnd > currentSequence) {
      gapSequence = gapEnd;
      if (hasMissingCallers) {
        unconstrainedSequence = gapEnd;
      }
    }
    if (event.isAppliedUpdate()) {
      if (sequence == appliedSequence) {
        // A split brain, which is reported elsewhere: there is no single state to compare with.
        unconstrainedSequence = sequence + 1;
      }
      appliedSequence = sequence;
    }
    currentSequence = sequence;
  }

  private void checkUpdate(Event update) {
    RowState row = rows[history.getRowIndex(update)];
    boolean isApplied = update.isAppliedUpdate();
    boolean isMark = update.type() == EventType.MARK;
    long change = isApplied && !isMark ? update.argument() : 0;
    UnknownEffects effects = findEffects(row, update.sequence());
    boolean isConsistent = true;
    if (effects != null) {
      isConsistent =
          effects.consumeChange(update.amount() - change - row.amount)
              && (isMark
                  ? update.markPrice() == update.argument()
                  : explainsMarkPrice(row, effects, update));
      if (!isConsistent) {
        reportMismatch(update, row, change);
      }
    }
    boolean wasExact = effects != null && effects.isEmpty();
    if (update.type() == EventType.RESERVE) {
      checkLimit(update, wasExact ? row.amount + change : update.amount());
    } else {
      checkExposure(update, row, wasExact && isConsistent);
    }
    adoptResult(row, update, update.amount(), update.markPrice());
    if (change != 0) {
      row.lastChange = change;
    }
  }

  private void checkLimit(Event update, long expectedUsed) {
    if (update.isAppliedUpdate()) {
      long used = Math.max(update.amount(), expectedUsed);
      if (update.argument() > 0 && used > limit) {
        history.report(
            ViolationKind.LIMIT_EXCEEDED,
            () -> update + " raised the granted amounts to " + used + ", above limit=" + limit);
      } else if (update.amount() < 0) {
        history.report(
            ViolationKind.LIMIT_EXCEEDED, () -> update + " released more than was granted");
      }
    } else if (update.argument() <= limit - update.amount()
        && update.argument() >= -update.amount()) {
      history.report(
          ViolationKind.ORDER, () -> update + " was rejected, although it fits limit=" + limit);
    }
  }

  private void checkExposure(Event update, RowState position, boolean isPositionExact) {
    UnknownEffects effects = findEffects(exposure, update.sequence());
    if (isPositionExact && effects != null && effects.isEmpty()) {
      long change =
          computeExposure(update.amount(), update.markPrice())
              - computeExposure(position.amount, position.markPrice);
      long expected = exposure.amount + change;
      if (update.exposure() != expected) {
        history.report(
            update.exposure() == expected + change ? ViolationKind.DUPLICATED : ViolationKind.LOST,
            () ->
                "%s returned exposure=%d, expected %d"
                    .formatted(update, update.exposure(), expected));
      }
    }
    adoptResult(exposure, update, update.exposure(), 0);
  }

  private void checkRead(Event read) {
    RowState row = rows[history.getRowIndex(read)];
    if (history.state.hasUnrecordedUpdates()
        && history.getRowIndex(read) == BookHistory.LIMIT_ROW
        && read.amount() == row.amount) {
      return;
    }
    UnknownEffects effects = findEffects(row, read.sequence());
    if (read.sequence() == row.writeSequence || read.sequence() != gapSequence) {
      // The write is known, or the counter belongs to an acknowledged update of another row.
      boolean matchesWrite =
          read.sequence() == row.writeSequence
              && read.amount() == row.amount
              && read.markPrice() == row.markPrice;
      if (!matchesWrite && read.sequence() >= unconstrainedSequence) {
        if (read.isFinal()) {
          reportMismatch(read, row, 0);
        } else {
          history.report(ViolationKind.TORN, () -> describeMismatch(read, row, 0));
        }
      }
      return;
    }
    if (effects != null
        && (effects.isEmpty()
            || (row != exposure
                && !(effects.consumeChange(read.amount() - row.amount)
                    && explainsMarkPrice(row, effects, read))))) {
      history.report(
          ViolationKind.DUPLICATED,
          () -> "no update with an unknown outcome explains " + describeMismatch(read, row, 0));
    }
    adoptResult(row, read, read.amount(), read.markPrice());
  }

  /** Returns what may have changed the row up to {@code sequence}, or null for anything. */
  private @Nullable UnknownEffects findEffects(RowState row, int sequence) {
    if (row.exactSequence < unconstrainedSequence) {
      return null;
    }
    if (row.exactSequence >= gapSequence || row.candidates.isEmpty()) {
      return UnknownEffects.NONE;
    }
    // A fill that has explained its position's change must still explain that of the exposure.
    row.candidates.removeIf(
        c -> (c.isConsumed && row != exposure) || c.maxSequence <= row.exactSequence);
    List<Candidate> possible = new ArrayList<>();
    for (Candidate candidate : row.candidates) {
      if (gaps.hasGap(
          Math.max(candidate.minSequence, row.exactSequence + 1),
          Math.min(candidate.maxSequence, sequence))) {
        possible.add(candidate);
      }
    }
    int startSequence = row.exactSequence;
    return new UnknownEffects(
        possible,
        (candidate, isApplied) -> {
          if (isApplied) {
            candidate.isConsumed = true;
            candidate.minSequence = Math.max(candidate.minSequence, startSequence + 1);
            candidate.maxSequence = Math.min(candidate.maxSequence, sequence);
          } else {
            gaps.excludeRange(candidate, startSequence, sequence);
          }
        });
  }

  private static boolean explainsMarkPrice(RowState row, UnknownEffects effects, Event event) {
    return event.markPrice() == row.markPrice || effects.canSetMarkPrice(event.markPrice());
  }

  private static void adoptResult(RowState row, Event event, long amount, long markPrice) {
    row.amount = amount;
    row.markPrice = markPrice;
    row.exactSequence = event.sequence();
    if (!event.isRejectedUpdate()) {
      row.writeSequence = event.sequence();
    }
  }

  private void reportMismatch(Event event, RowState row, long change) {
    long excess = event.amount() - change - row.amount;
    boolean isExtraEffect =
        (excess != 0 && (excess == change || excess == row.lastChange))
            || history.refused.stream()
                .anyMatch(refused ->
                    refused.key() == event.key()
                        && refused.argument()
                            == (refused.type() == EventType.MARK ? event.markPrice() : excess));
    history.report(
        isExtraEffect ? ViolationKind.DUPLICATED : ViolationKind.LOST,
        () -> describeMismatch(event, row, change));
  }

  private static String describeMismatch(Event event, RowState row, long change) {
    return "%s: expected amount=%d; the row's price was %d after its write at counter %d"
        .formatted(event, row.amount + change, row.markPrice, row.writeSequence);
  }
}
