package io.stategrid.scenario.history;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * One machine's histories, reduced to a bounded size by a {@link DigestBuilder}: the result of
 * checking them alone, a digest of every book, and a sample of the records. The enclosing file
 * carries the format version.
 */
public final class MachineDigest {
  /**
   * When the machine's updates ended, and when its final check began, on its own clock.
   *
   * @param loadEndNs the last result before the final check, or {@link #NEVER_BEFORE}
   * @param finalStartNs the first call of the final check, or {@link #NEVER_AFTER}
   */
  record Schedule(long loadEndNs, long finalStartNs) {
    static final long NEVER_BEFORE = Long.MIN_VALUE / 2;
    static final long NEVER_AFTER = Long.MAX_VALUE / 2;
  }

  final Violations violations;
  final Coverage coverage;
  final boolean isComplete;
  final Schedule schedule;
  final List<BookDigest> books;

  /** The books of which {@link #samples} has every record. */
  final BitSet fullBooks;

  final List<EventSample> samples;

  MachineDigest(
      Violations violations,
      Coverage coverage,
      boolean isComplete,
      Schedule schedule,
      List<BookDigest> books,
      BitSet fullBooks,
      List<EventSample> samples) {
    this.violations = violations;
    this.coverage = coverage;
    this.isComplete = isComplete;
    this.schedule = schedule;
    this.books = books;
    this.fullBooks = fullBooks;
    this.samples = samples;
  }

  public void writeTo(DataOutput output) throws IOException {
    violations.writeTo(output);
    output.writeLong(coverage.updateCount());
    output.writeLong(coverage.readCount());
    output.writeLong(coverage.stalenessSampleCount());
    output.writeLong(coverage.unknownCount());
    output.writeLong(coverage.notAppliedCount());
    output.writeLong(coverage.failedCount());
    output.writeBoolean(isComplete);
    output.writeLong(schedule.loadEndNs());
    output.writeLong(schedule.finalStartNs());
    output.writeInt(books.size());
    for (int book = 0; book < books.size(); book++) {
      books.get(book).writeTo(output);
      output.writeBoolean(fullBooks.get(book));
    }
    output.writeInt(samples.size());
    for (EventSample sample : samples) {
      sample.writeTo(output);
    }
  }

  public static MachineDigest readFrom(DataInput input) throws IOException {
    Violations violations = Violations.readFrom(input);
    Coverage coverage =
        new Coverage(
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readLong());
    boolean isComplete = input.readBoolean();
    Schedule schedule = new Schedule(input.readLong(), input.readLong());
    List<BookDigest> books = new ArrayList<>();
    BitSet fullBooks = new BitSet();
    int bookCount = input.readInt();
    for (int book = 0; book < bookCount; book++) {
      books.add(BookDigest.readFrom(input));
      fullBooks.set(book, input.readBoolean());
    }
    List<EventSample> samples = new ArrayList<>();
    for (int i = input.readInt(); i > 0; i--) {
      samples.add(EventSample.readFrom(input));
    }
    return new MachineDigest(violations, coverage, isComplete, schedule, books, fullBooks, samples);
  }
}
