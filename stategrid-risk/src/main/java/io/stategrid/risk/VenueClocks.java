package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Value;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;

/** Reads how far the times of a book's executions may be ahead of the cluster's clock. */
public final class VenueClocks {
  record Time(long wallTimeMs) {}

  record Lead(long leadMs) {}

  /** The lead of a book whose partition runs no update. */
  public static final long MAX_LEAD_MS = TradeTimes.CLOCK_TOLERANCE_MS;

  static final Processor<Time, Lead> READ_LEAD =
      Processor.of("risk.read_clock_lead", 1, Time.class, Lead.class, VenueClocks::reportLead);

  private VenueClocks() {}

  /**
   * Returns a time that no execution follows which a source has booked in one of {@code books}
   * before {@code wallTimeMs}, which must be in the past.
   */
  public static long readLatestTimeMs(Grid grid, List<Long> books, long wallTimeMs) {
    long latestTimeMs = wallTimeMs;
    for (long leadMs :
        PartitionSweep.mapConcurrently(books, book -> readLeadMs(grid, book, wallTimeMs))) {
      latestTimeMs = Math.max(latestTimeMs, wallTimeMs + leadMs);
    }
    return latestTimeMs;
  }

  private static long readLeadMs(Grid grid, long book, long wallTimeMs) {
    Lead lead = grid.update(READ_LEAD, book, new Time(wallTimeMs)).value();
    return lead == null ? MAX_LEAD_MS : Math.min(lead.leadMs(), MAX_LEAD_MS);
  }

  /** Only live reports measure the lead, so a statement's trade counts by its own time. */
  private static void reportLead(
      ProcessorContext context, Value<Time> arguments, Value<Lead> result) {
    long wallTimeMs = arguments.get().wallTimeMs();
    LongAccumulator leadMs = new LongAccumulator(Math::max, 0);
    context.forEachRow(
        BookSource.TABLE,
        source -> {
          leadMs.accumulate(source.getLong(BookSource.CLOCK_LEAD_MS));
          leadMs.accumulate(source.getLong(BookSource.LAST_TRADE_TIME_MS) - wallTimeMs);
        });
    result.set(new Lead(leadMs.get()));
    context.reject();
  }
}
