package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.Processor;

/** Shows the gateway's tests why a book that is not suspended may have refused an order. */
public final class SourceProbe {
  /** A member's id as the argument, and its uptime as the result. */
  public record LongValue(long value) {}

  private static final Processor<LongValue, LongValue> GET_UPTIME =
      Processor.of(
          "test.get_uptime",
          1,
          LongValue.class,
          LongValue.class,
          (context, memberId, result) ->
              result.set(new LongValue(context.getMemberUptimeMs(memberId.get().value()))));

  private final Grid grid;
  private final String source;

  public SourceProbe(Grid grid, String source) {
    this.grid = grid;
    this.source = source;
  }

  /** Registers the risk model, and the processor that this class needs on each owner. */
  public static GridConfig.Builder registerWithModel(GridConfig.Builder builder) {
    return new RiskModel().registerWith(builder).addProcessor(GET_UPTIME);
  }

  /** Returns how often the source's current writer has begun or ended a lag. */
  public long readLagNumber(long book) {
    BookSource row = grid.get(BookSource.TABLE, book, source).value();
    return row == null ? 0 : row.lagNumber();
  }

  /** Returns for how long the book's primary has seen the source's member up, or -1. */
  public long readUptimeMs(long book) {
    long memberId = grid.get(BookSource.TABLE, book, source).getValueOrThrow().memberId();
    return grid.update(GET_UPTIME, book, new LongValue(memberId)).getValueOrThrow().value();
  }
}
