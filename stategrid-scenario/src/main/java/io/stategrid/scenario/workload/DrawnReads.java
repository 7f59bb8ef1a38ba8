package io.stategrid.scenario.workload;

import io.stategrid.scenario.history.ReadKind;

/**
 * The next reads of a {@link ReadGenerator}, in its order. It draws several cycles' reads at once:
 * the generator's tables have more cache lines than a cycle has reads, and a sleep evicts them.
 */
public final class DrawnReads {
  private static final int CAPACITY = 4096;

  // The words of a read.
  private static final int KIND = 0;
  private static final int POSITION = 1;
  private static final int BOOK = 2;
  private static final int INSTRUMENT = 3;
  private static final int READ_LENGTH = 4;

  /** The first word has the kind's ordinal in its low bits, and above them the hot key's index. */
  private static final int KIND_BITS = 2;

  private final ReadGenerator generator;
  private final DataSet dataSet;
  private final int[] words = new int[CAPACITY * READ_LENGTH];
  private int blockOffset;
  private int nextOffset;
  private int endOffset;

  public DrawnReads(ReadGenerator generator, DataSet dataSet) {
    this.generator = generator;
    this.dataSet = dataSet;
  }

  /** Selects the distribution that holds at a scheduled time, which must not decrease. */
  public void advanceTo(long timeNs) {
    if (generator.advanceTo(timeNs)) {
      nextOffset = endOffset;
    }
  }

  /** Makes the next {@code readCount} reads, at most 4096, those with an index from 0 on. */
  public void takeBlock(int readCount) {
    if (endOffset - nextOffset < readCount * READ_LENGTH) {
      drawReads();
    }
    blockOffset = nextOffset;
    nextOffset += readCount * READ_LENGTH;
  }

  /** Returns the ordinal of a read's {@link ReadKind}. */
  public int getKindIndex(int index) {
    return getWord(index, KIND) & ((1 << KIND_BITS) - 1);
  }

  /** Returns a read's index in {@code hot_keys}, or a negative number. */
  public int getHotKeyIndex(int index) {
    return getWord(index, KIND) >> KIND_BITS;
  }

  public int getPosition(int index) {
    return getWord(index, POSITION);
  }

  public int getBook(int index) {
    return getWord(index, BOOK);
  }

  public int getInstrument(int index) {
    return getWord(index, INSTRUMENT);
  }

  private int getWord(int index, int word) {
    return words[blockOffset + index * READ_LENGTH + word];
  }

  private void drawReads() {
    int keptLength = endOffset - nextOffset;
    System.arraycopy(words, nextOffset, words, 0, keptLength);
    for (int offset = keptLength; offset < words.length; offset += READ_LENGTH) {
      int kindIndex = generator.drawRead().ordinal();
      words[offset + KIND] = generator.getHotKeyIndex() << KIND_BITS | kindIndex;
      words[offset + POSITION] = generator.getPosition();
    }
    for (int offset = keptLength; offset < words.length; offset += READ_LENGTH) {
      int position = words[offset + POSITION];
      int book = dataSet.getBook(position);
      words[offset + BOOK] = book;
      words[offset + INSTRUMENT] = dataSet.getInstrument(book, position);
    }
    nextOffset = 0;
    endOffset = words.length;
  }
}
