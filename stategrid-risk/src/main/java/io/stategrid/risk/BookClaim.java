package io.stategrid.risk;

import io.stategrid.DecimalPlaces;

/**
 * The arguments of {@link RiskModel#CLAIM_BOOK}.
 *
 * @param name the name of the import
 * @param runId the {@link ImportStep#runId} of the run that takes the book
 * @param expectedRunId the run of that name from which it takes the book, or 0. Check the claim of
 *     the name after reading it, so that no run takes a book from a later one.
 * @param limit the book's limit in the file, or {@link #NO_LIMIT}
 * @param hasPositions whether the file lists a position of the book
 * @param isPartial whether the book may have positions that the file does not list
 * @param clearsLoadedLimit whether to record that the name's latest file has no limit for the book
 */
public record BookClaim(
    String name,
    long runId,
    long expectedRunId,
    @DecimalPlaces(RiskModel.DECIMAL_PLACES) long limit,
    boolean hasPositions,
    boolean isPartial,
    boolean clearsLoadedLimit) {
  public static final long NO_LIMIT = -1;
  public static final long UNKNOWN_LIMIT = -2;

  /** Creates a claim that keeps the loaded limit. */
  public BookClaim(
      String name,
      long runId,
      long expectedRunId,
      long limit,
      boolean hasPositions,
      boolean isPartial) {
    this(name, runId, expectedRunId, limit, hasPositions, isPartial, false);
  }

  /**
   * The state after a claim.
   *
   * @param runId the run of the name that has the book
   * @param loadedLimit the last limit that a file has loaded or confirmed under the name; {@link
   *     #UNKNOWN_LIMIT} if no load is recorded
   */
  public record Result(long runId, @DecimalPlaces(RiskModel.DECIMAL_PLACES) long loadedLimit) {}

  public BookClaim withExpectedRunId(long newExpectedRunId) {
    return new BookClaim(
        name, runId, newExpectedRunId, limit, hasPositions, isPartial, clearsLoadedLimit);
  }
}
