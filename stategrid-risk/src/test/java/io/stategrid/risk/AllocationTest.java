package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.IdentityHashMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Runs the processors on one reused row for each table, or each key of the executions. */
class AllocationTest implements ProcessorContext {
  private static final int CALL_COUNT = 20_000;

  private final IdentityHashMap<Table<?>, Row<?>> rows = new IdentityHashMap<>();
  private final TreeMap<CharSequence, Row<?>> executionRows = new TreeMap<>(CharSequence::compare);
  private final StringBuilder executionKey = new StringBuilder();
  private final StringBuilder longKey = new StringBuilder();
  private final Value<RiskResult> result = RiskResult.SCHEMA.newValue();
  private int rejectionCount;
  private long instrument = 7;
  private long elapsedMs;

  @Test
  void markFillAndReserveAllocateNothingInBookWithOpenOrder() {
    checkAllocation();
    assertEquals(CALL_COUNT, getRow(BookLimit.TABLE, 0).getLong(BookLimit.OPEN_BUY_AMOUNT));
  }

  private void checkAllocation() {
    RiskModel model = new RiskModel();
    getRow(BookLimit.TABLE, BookLimit.KEY).setLong(BookLimit.LIMIT, Long.MAX_VALUE);
    Value<OrderArguments> order = OrderArguments.SCHEMA.newValue();
    order.set(new OrderArguments(instrument, 1, 1, "a", true));
    Value<MarkArguments> mark = MarkArguments.SCHEMA.newValue();
    mark.setLong(MarkArguments.INSTRUMENT, instrument);
    mark.setBoolean(MarkArguments.USES_INSTRUMENT_SCALE, true);
    mark.setLong(MarkArguments.PRICE, 1);
    runProcessor(RiskModel.MARK, mark);
    runProcessor(RiskModel.RESERVE_ORDER, order);
    Value<FillArguments> fill = FillArguments.SCHEMA.newValue();
    fill.setLong(FillArguments.INSTRUMENT, instrument);
    fill.setBoolean(FillArguments.USES_INSTRUMENT_SCALE, true);
    fill.setLong(FillArguments.QUANTITY, 1);
    Value<AmountArguments> amount = AmountArguments.SCHEMA.newValue();
    amount.setLong(AmountArguments.AMOUNT, 1);

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedBytes = 0;
    // The first round loads the classes, and creates the rows that the second one reuses.
    for (int round = 0; round < 2; round++) {
      executionRows.values().forEach(Row::delete);
      getRow(ExecutionIndex.TABLE, instrument).set(new ExecutionIndex(1, 0, 0, 0, 0));
      getRow(ExecutionLog.HEAD_TABLE, instrument).delete();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      for (int index = 1; index <= CALL_COUNT; index++) {
        elapsedMs = index;
        fill.setLong(FillArguments.EXECUTION_ID, index % 2 == 0 ? (1L << 20) + index : index);
        mark.setLong(MarkArguments.PRICE, index);
        runProcessor(RiskModel.MARK, mark);
        runProcessor(model.getFillProcessor(), fill);
        runProcessor(RiskModel.RESERVE, amount);
        runProcessor(RiskModel.RESERVE_FROM_COUNTER, amount);
      }
      allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
    assertEquals(0, rejectionCount);
    assertTrue(allocatedBytes < CALL_COUNT, "allocatedBytes=" + allocatedBytes);
  }

  @Test
  void markAndFillOfInstrumentWithTermsAllocateNothing() {
    Instrument future = new Instrument("FDAX", "EUR", new BigDecimal(25));
    instrument = Firm.computeInstrumentId(future, 0);
    getRow(PositionTerms.TABLE, instrument)
        .set(PositionTerms.of(future, FxRate.of("EUR", new BigDecimal("1.083412345678"))));
    checkAllocation();
    assertEquals(2 * CALL_COUNT, getRow(Position.TABLE, instrument).getLong(Position.QUANTITY));
  }

  /** A member has completed the {@link ClusterUpgrade}. */
  @Override
  public long getClusterValue(String name) {
    return name.equals(ClusterUpgrade.VALUE_NAME) ? 1 : 0;
  }

  @Override
  public <T> Row<T> getRow(Table<T> table, long key) {
    longKey.setLength(0);
    return getRow(table, longKey.append(key)).setKey(key);
  }

  @Override
  // The table created the row, and executionRows compares its keys with CharSequence.compare.
  @SuppressWarnings({"unchecked", "CollectionIncompatibleType"})
  public <T> Row<T> getRow(Table<T> table, CharSequence key) {
    if (table.getRetention() == null) {
      return (Row<T>) rows.computeIfAbsent(table, Table::newRow);
    }
    executionKey.setLength(0);
    executionKey.append(table.getName()).append(key);
    if (!executionRows.containsKey(executionKey)) {
      executionRows.put(executionKey.toString(), table.newRow());
    }
    return (Row<T>) executionRows.get(executionKey);
  }

  @Override
  public long getRoutingKey() {
    return 1;
  }

  @Override
  public long getPartitionTimeMs() {
    return 1_800_000_000_000L + elapsedMs;
  }

  @Override
  public long getWallTimeMs() {
    return getPartitionTimeMs();
  }

  @Override
  public void reject() {
    rejectionCount++;
  }

  private <A> void runProcessor(Processor<A, RiskResult> processor, Value<A> arguments) {
    processor.getFunction().process(this, arguments, result);
  }
}
