package io.stategrid.benchmarks.owner;

import io.stategrid.GridConfig;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.FillArguments;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.PositionBatch;
import io.stategrid.risk.RiskModel;
import java.util.SplittableRandom;

/** The updates of a benchmark, on 2M keys. */
enum Workload {
  /** The comparison with other grids: a record-based increment of a 48-byte row, on 12 owners. */
  COUNTER(12) {
    @Override
    void registerWith(GridConfig.Builder builder) {
      builder.addTable(COUNTERS).addProcessor(INCREMENT);
    }

    @Override
    long getRoutingKey(int keyNumber) {
      return keyNumber;
    }

    @Override
    void loadKey(int keyNumber, SplittableRandom random, RequestSink sink) {
      updateKey(keyNumber, random, sink);
    }

    @Override
    void updateKey(int keyNumber, SplittableRandom random, RequestSink sink) {
      sink.addRequest(INCREMENT, keyNumber, new Count(1));
    }
  },

  /** The risk model's 70% marks, 20% fills and 10% reservations, on 6 owners. */
  RISK(6) {
    @Override
    void registerWith(GridConfig.Builder builder) {
      MODEL.registerWith(builder);
    }

    @Override
    long getRoutingKey(int keyNumber) {
      return keyNumber / KEYS_PER_BOOK;
    }

    @Override
    void loadKey(int keyNumber, SplittableRandom random, RequestSink sink) {
      long book = getRoutingKey(keyNumber);
      if (keyNumber % KEYS_PER_BOOK == 0) {
        sink.addRequest(RiskModel.CREATE_BOOK, book, new AmountArguments(1L << 40));
      }
      PositionBatch batch = new PositionBatch(0);
      batch.addPosition(keyNumber % KEYS_PER_BOOK, random.nextInt(-1000, 1000), drawPrice(random));
      sink.addRequest(RiskModel.LOAD_POSITIONS, book, batch.takeArguments());
    }

    @Override
    void updateKey(int keyNumber, SplittableRandom random, RequestSink sink) {
      long book = getRoutingKey(keyNumber);
      long instrument = keyNumber % KEYS_PER_BOOK;
      int decile = random.nextInt(10);
      if (decile < 7) {
        sink.addRequest(RiskModel.MARK, book, new MarkArguments(instrument, drawPrice(random), 0));
      } else if (decile < 9) {
        long quantity = random.nextInt(1, 100) * (random.nextBoolean() ? 1L : -1L);
        long executionId = random.nextLong(Long.MAX_VALUE);
        sink.addRequest(
            MODEL.getFillProcessor(), book, new FillArguments(instrument, quantity, executionId));
      } else {
        sink.addRequest(RiskModel.RESERVE, book, new AmountArguments(random.nextInt(1, 2000)));
      }
    }
  };

  static final int KEY_COUNT = 2_000_000;

  /** Takes the requests of a workload. */
  interface RequestSink {
    <A> void addRequest(Processor<A, ?> processor, long routingKey, A arguments);
  }

  /** The row of {@link #COUNTER}. */
  public record Counter(
      long version, long quantity, long exposure, long limit, long price, long book) {}

  /** The argument and the result of an increment. */
  public record Count(long value) {}

  private static final int KEYS_PER_BOOK = 1000;
  private static final RiskModel MODEL = new RiskModel();
  private static final Table<Counter> COUNTERS = Table.of("counters", Counter.class);
  private static final Processor<Count, Count> INCREMENT =
      Processor.of(
          "increment",
          1,
          Count.class,
          Count.class,
          (context, arguments, result) -> {
            Row<Counter> row = context.getRow(COUNTERS, context.getRoutingKey());
            long version = (row.exists() ? row.get().version() : 0) + arguments.get().value();
            long base = 0x1111111111111111L + version;
            row.set(new Counter(version, base, base + 1, base + 2, base + 3, base + 4));
            result.set(new Count(version));
          });

  final int ownerCount;

  Workload(int ownerCount) {
    this.ownerCount = ownerCount;
  }

  abstract void registerWith(GridConfig.Builder builder);

  abstract long getRoutingKey(int keyNumber);

  /** Creates the rows of a key. The keys are loaded in ascending order. */
  abstract void loadKey(int keyNumber, SplittableRandom random, RequestSink sink);

  abstract void updateKey(int keyNumber, SplittableRandom random, RequestSink sink);

  private static long drawPrice(SplittableRandom random) {
    return random.nextInt(9000, 11_000);
  }
}
