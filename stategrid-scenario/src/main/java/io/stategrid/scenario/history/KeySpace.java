package io.stategrid.scenario.history;

import java.util.Arrays;

/** Numbers all rows densely: the positions, then each book's exposure row and limit row. */
final class KeySpace {
  private final InitialState state;
  private final int[] firstPositions;
  private final int positionCount;

  KeySpace(InitialState state) {
    this.state = state;
    firstPositions = new int[state.getBookCount() + 1];
    Arrays.setAll(firstPositions, state::getFirstPosition);
    positionCount = firstPositions[state.getBookCount()];
  }

  int getBookCount() {
    return firstPositions.length - 1;
  }

  int getKeyCount() {
    return positionCount + 2 * getBookCount();
  }

  int getExposureKey(int book) {
    return positionCount + 2 * book;
  }

  int getLimitKey(int book) {
    return getExposureKey(book) + 1;
  }

  boolean isPosition(int key) {
    return key < positionCount;
  }

  /** Returns an index for tables by key, in which the most used keys share few cache lines. */
  int getTableIndex(int key) {
    return isPosition(key) ? getPositionTableIndex(key) : key;
  }

  /** Returns {@link #getTableIndex} of a position. That of any other key is the key. */
  int getPositionTableIndex(int position) {
    return state.getAccessRank(position);
  }

  /** Returns the number of rows in {@code book}: its positions, its exposure and its limit. */
  int getRowCount(int book) {
    return firstPositions[book + 1] - firstPositions[book] + 2;
  }

  /** Numbers the rows of one book from 0: its exposure, its limit, then its positions. */
  int getRowIndex(int book, int key) {
    return isPosition(key) ? key - firstPositions[book] + 2 : key - getExposureKey(book);
  }

  /** The inverse of {@link #getRowIndex}. */
  int getKey(int book, int rowIndex) {
    return rowIndex < 2 ? getExposureKey(book) + rowIndex : firstPositions[book] + rowIndex - 2;
  }

  int findBook(int key) {
    if (!isPosition(key)) {
      return (key - positionCount) / 2;
    }
    // Finds the last book that starts at or before key, which skips empty books.
    int low = 0;
    int high = getBookCount() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (firstPositions[middle] <= key) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  String describeKey(int key) {
    int book = findBook(key);
    if (isPosition(key)) {
      return "position " + key + " of book " + book;
    }
    return (key == getExposureKey(book) ? "exposure" : "limit") + " of book " + book;
  }
}
