package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.ReadResult;
import io.stategrid.ReadStatus;
import io.stategrid.risk.LimitProcessors.AppliedAmount;

/** Reads which {@link AmountArguments#updateId}s a book has applied. */
public final class ReservationHistory {
  private ReservationHistory() {}

  /**
   * Returns a digest of those ids, or 0 if all of them have expired.
   *
   * @throws io.stategrid.GridException if the read fails
   */
  public static long readIdDigest(Grid grid, long book) {
    ReadResult<AppliedAmount> row =
        grid.get(LimitProcessors.AMOUNT_TABLE, book, LimitProcessors.ID_DIGEST_KEY);
    return row.status() == ReadStatus.ABSENT ? 0 : row.getValueOrThrow().amount();
  }
}
