package io.stategrid.internal.transport;

/** Accepts each sequence number at most once, and none that is far below the highest so far. */
final class ReplayWindow {
  /** A source numbers its packets to all targets together, so this covers little reordering. */
  static final int WINDOW_SIZE = 8192;

  /** One more word than the window needs, so that a word is always cleared as a whole. */
  private final long[] words = new long[WINDOW_SIZE / Long.SIZE + 1];

  private final long expiredSequence;
  private long highestSequence;

  /** Creates a window that refuses every sequence number up to {@code expiredSequence}. */
  ReplayWindow(long expiredSequence) {
    this.expiredSequence = expiredSequence;
    highestSequence = expiredSequence;
  }

  long getHighestSequence() {
    return highestSequence;
  }

  /** Returns whether {@code sequence} is certainly new, and records it. */
  boolean acceptSequence(long sequence) {
    if (sequence <= expiredSequence || highestSequence - sequence >= WINDOW_SIZE) {
      return false;
    }
    long wordNumber = sequence / Long.SIZE;
    long newWordCount = Math.min(wordNumber - highestSequence / Long.SIZE, words.length);
    for (long index = 0; index < newWordCount; index++) {
      words[(int) ((wordNumber - index) % words.length)] = 0;
    }
    highestSequence = Math.max(highestSequence, sequence);
    int wordIndex = (int) (wordNumber % words.length);
    long bit = 1L << (sequence % Long.SIZE);
    boolean isNew = (words[wordIndex] & bit) == 0;
    words[wordIndex] |= bit;
    return isNew;
  }
}
