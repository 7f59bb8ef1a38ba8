package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.risk.LimitProcessors.AppliedAmount;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/** Reads which {@link AmountArguments#updateId}s books have applied. */
public final class ReservationHistory {
  private static final int MAX_IN_FLIGHT = 256;

  private record Read(long book, Row<AppliedAmount> row, CompletableFuture<ReadStatus> status) {}

  private ReservationHistory() {}

  /**
   * Returns a digest of those ids for each of {@code books}, which is 0 if all have expired.
   *
   * @throws GridException if a read fails
   */
  public static Map<Long, Long> readIdDigests(Grid grid, Collection<Long> books) {
    Map<Long, Long> digestsByBook = new HashMap<>();
    for (List<Long> batch : books.stream().gather(Gatherers.windowFixed(MAX_IN_FLIGHT)).toList()) {
      for (Read read : batch.stream().map(book -> startRead(grid, book)).toList()) {
        // The batch may have exceeded max_forwarded_reads.
        if (read.status().join() == ReadStatus.UNAVAILABLE
            && grid.read(read.book(), read.row()) == ReadStatus.UNAVAILABLE) {
          throw new GridException("cannot read the update ids of book=" + read.book());
        }
        digestsByBook.put(read.book(), read.row().exists() ? read.row().get().amount() : 0);
      }
    }
    return digestsByBook;
  }

  private static Read startRead(Grid grid, long book) {
    Row<AppliedAmount> row =
        LimitProcessors.AMOUNT_TABLE.newRow().setKey(LimitProcessors.ID_DIGEST_KEY);
    return new Read(book, row, grid.readAsync(book, row));
  }
}
