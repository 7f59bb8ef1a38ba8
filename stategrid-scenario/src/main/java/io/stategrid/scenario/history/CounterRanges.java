package io.stategrid.scenario.history;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/**
 * A digest of the counters that acknowledged updates of one book took: per aligned range, their
 * number and the sum of their hashes. An unknown outcome then blinds only the range of its gap.
 */
final class CounterRanges {
  private static final int MIN_SHIFT = 6;

  private int shift = MIN_SHIFT;
  private int[] counts = new int[0];
  private int[] hashes = new int[0];

  static int hashSequence(int sequence) {
    return (int) (BitMixer.mixBits(sequence) >>> 32);
  }

  int getRangeCount() {
    return counts.length;
  }

  void addSequence(int sequence) {
    addToRange(sequence >> shift, 1, hashSequence(sequence));
  }

  /** Doubles the length of the ranges. */
  void coarsen() {
    int[] oldCounts = counts;
    int[] oldHashes = hashes;
    shift++;
    counts = new int[(oldCounts.length + 1) / 2];
    hashes = new int[counts.length];
    for (int range = 0; range < oldCounts.length; range++) {
      addToRange(range / 2, oldCounts[range], oldHashes[range]);
    }
  }

  void addAll(CounterRanges other) {
    while (shift < other.shift) {
      coarsen();
    }
    for (int range = other.counts.length - 1; range >= 0; range--) {
      addToRange(range >> (shift - other.shift), other.counts[range], other.hashes[range]);
    }
  }

  /** Reports counters that were taken twice, and returns how many up to the highest are missing. */
  long checkUniqueness(int book, int highestSequence, Violations violations) {
    long missingCount = 0;
    for (int range = 0; range <= highestSequence >> shift; range++) {
      int first = Math.max(1, range << shift);
      int last = (int) Math.min(highestSequence, ((range + 1L) << shift) - 1);
      int excess = (range < counts.length ? counts[range] : 0) - (last - first + 1);
      if (excess < 0) {
        missingCount -= excess;
      } else if (first <= last && (excess > 0 || hashes[range] != hashRange(first, last))) {
        violations.add(
            ViolationKind.SPLIT_BRAIN,
            Math.max(1, excess),
            () ->
                "book %d: a counter in %d..%d was acknowledged twice".formatted(book, first, last));
      }
    }
    return missingCount;
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeByte(shift);
    output.writeInt(counts.length);
    for (int range = 0; range < counts.length; range++) {
      output.writeInt(counts[range]);
      output.writeInt(hashes[range]);
    }
  }

  static CounterRanges readFrom(DataInput input) throws IOException {
    CounterRanges ranges = new CounterRanges();
    ranges.shift = input.readByte();
    ranges.counts = new int[input.readInt()];
    ranges.hashes = new int[ranges.counts.length];
    for (int range = 0; range < ranges.counts.length; range++) {
      ranges.addToRange(range, input.readInt(), input.readInt());
    }
    return ranges;
  }

  private void addToRange(int range, int count, int hash) {
    if (range >= counts.length) {
      counts = Arrays.copyOf(counts, range + 1);
      hashes = Arrays.copyOf(hashes, range + 1);
    }
    counts[range] += count;
    hashes[range] += hash;
  }

  private static int hashRange(int first, int last) {
    int hash = 0;
    for (int sequence = first; sequence <= last; sequence++) {
      hash += hashSequence(sequence);
    }
    return hash;
  }
}
