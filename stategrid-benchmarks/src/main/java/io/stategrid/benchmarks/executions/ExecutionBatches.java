package io.stategrid.benchmarks.executions;

import io.stategrid.LongField;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Schema;
import io.stategrid.Value;
import io.stategrid.risk.FillArguments;
import io.stategrid.risk.ReportArguments;
import io.stategrid.risk.ReportResult;
import io.stategrid.risk.ReportType;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.RiskStatus;
import io.stategrid.risk.TradeArguments;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * A processor that passes consecutively numbered executions to the risk model's own processors. A
 * number determines its execution, so the same batch is also a resend.
 */
final class ExecutionBatches {
  static final int INSTRUMENT_COUNT = 500;
  static final long PRICE = 100_0000;

  /** The executions from {@code firstNumber} on. */
  record Batch(long firstNumber, long count) {}

  /** How many executions of a batch had each status. */
  record Counts(long appliedCount, long duplicateCount) {}

  static final Schema<Batch> BATCH = Schema.of(Batch.class);
  static final Schema<Counts> COUNTS = Schema.of(Counts.class);
  static final LongField<Counts> APPLIED_COUNT = COUNTS.getLongField("appliedCount");
  static final LongField<Counts> DUPLICATE_COUNT = COUNTS.getLongField("duplicateCount");

  private static final int TRADE_DAY = 20_826;

  /** Keeps the positions that a batch writes from outweighing its ids in the log. */
  private static final int INSTRUMENTS_PER_BATCH = 16;

  private ExecutionBatches() {}

  static long getInstrument(long index) {
    return 100_000 + index % INSTRUMENT_COUNT * 137;
  }

  static Processor<Batch, Counts> createProcessor(RiskModel model, IdFormat format) {
    return switch (format) {
      case NUMERIC ->
          repeatProcessor(
              model.getFillProcessor(),
              RiskResult::status,
              (number, random, instrument, quantity) ->
                  new FillArguments(
                      instrument, quantity, IdFormat.computeNumericId(number, random)));
      case GATEWAY ->
          repeatProcessor(
              model.getReportProcessor(),
              ReportResult::status,
              (number, random, instrument, quantity) ->
                  createReport(format.formatId(number, random), instrument, quantity, random));
      default ->
          repeatProcessor(
              model.getTradeProcessor(),
              RiskResult::status,
              (number, random, instrument, quantity) ->
                  new TradeArguments(
                      instrument, quantity, PRICE, format.formatId(number, random), ""));
    };
  }

  @FunctionalInterface
  private interface ArgumentFactory<A> {
    A createArguments(long number, SplittableRandom random, long instrument, long quantity);
  }

  private static <A, R> Processor<Batch, Counts> repeatProcessor(
      Processor<A, R> processor, Function<R, RiskStatus> statusGetter, ArgumentFactory<A> factory) {
    return Processor.of(
        "benchmark.executions",
        1,
        Batch.class,
        Counts.class,
        (context, batch, counts) ->
            counts.set(applyBatch(processor, statusGetter, factory, context, batch.get())));
  }

  private static <A, R> Counts applyBatch(
      Processor<A, R> processor,
      Function<R, RiskStatus> statusGetter,
      ArgumentFactory<A> factory,
      ProcessorContext context,
      Batch batch) {
    Value<A> arguments = processor.getArgumentSchema().newValue();
    Value<R> result = processor.getResultSchema().newValue();
    long appliedCount = 0;
    long duplicateCount = 0;
    for (long number = batch.firstNumber();
        number < batch.firstNumber() + batch.count();
        number++) {
      SplittableRandom random = new SplittableRandom(number);
      long instrument =
          getInstrument(batch.firstNumber() + 31L * random.nextInt(INSTRUMENTS_PER_BATCH));
      long quantity = random.nextLong(1, 2000) * (random.nextBoolean() ? 1 : -1);
      arguments.set(factory.createArguments(number, random, instrument, quantity));
      processor.getFunction().process(context, arguments, result);
      RiskStatus status = statusGetter.apply(result.get());
      appliedCount += status == RiskStatus.APPLIED ? 1 : 0;
      duplicateCount += status == RiskStatus.DUPLICATE ? 1 : 0;
    }
    return new Counts(appliedCount, duplicateCount);
  }

  private static ReportArguments createReport(
      String reportId, long instrument, long quantity, SplittableRandom random) {
    long cumulativeQuantity = Math.abs(quantity) + random.nextLong(10_000);
    return new ReportArguments(
        ReportType.TRADE,
        instrument,
        quantity > 0,
        false,
        Math.abs(quantity),
        PRICE,
        TRADE_DAY,
        PRICE,
        cumulativeQuantity,
        cumulativeQuantity,
        0,
        "",
        reportId,
        "",
        "",
        "",
        false,
        0);
  }
}
