package io.stategrid.scenario.definition;

import java.io.Serializable;

/**
 * The size and shape of the data set.
 *
 * @param bookSizeSkew Zipf exponent of the number of positions per book
 * @param paddingBytes extra bytes in each position value
 * @param limitUtilization with orders, the share of its limit that a book needs
 */
public record DataSpec(
    int bookCount,
    int instrumentCount,
    int positionCount,
    double bookSizeSkew,
    int paddingBytes,
    double limitUtilization)
    implements Serializable {

  /** Returns the number of rows: the positions, and an exposure and a limit counter per book. */
  public long getKeyCount() {
    return positionCount + 2L * bookCount;
  }
}
