package io.stategrid.internal.execution;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.internal.schema.AccessGuard;
import java.util.function.Consumer;

/** The reusable context, as one call of a processor sees it. */
final class ContextHandle extends AccessGuard implements ProcessorContext {
  private final Invocation invocation;

  private ContextHandle(Invocation invocation) {
    super(true);
    this.invocation = invocation;
  }

  static ContextHandle lendOnce(Invocation invocation) {
    return lend(new ContextHandle(invocation));
  }

  @Override
  public long getRoutingKey() {
    return getInvocation().getRoutingKey();
  }

  @Override
  public long getPartitionTimeMs() {
    return getInvocation().getPartitionTimeMs();
  }

  @Override
  public long getLastRebootTimeMs() {
    return getInvocation().getLastRebootTimeMs();
  }

  @Override
  public long getLossEpoch() {
    return getInvocation().getLossEpoch();
  }

  @Override
  public long getWallTimeMs() {
    return getInvocation().getWallTimeMs();
  }

  @Override
  public <T> Row<T> getRow(Table<T> table, long key) {
    return getInvocation().getRow(table, key);
  }

  @Override
  public <T> Row<T> getRow(Table<T> table, CharSequence key) {
    return getInvocation().getRow(table, key);
  }

  @Override
  public <T> void forEachRow(Table<T> table, Consumer<Row<T>> action) {
    getInvocation().forEachRow(table, action);
  }

  @Override
  public boolean hasRows(Table<?> table) {
    return getInvocation().hasRows(table);
  }

  @Override
  public void reject() {
    getInvocation().reject();
  }

  @Override
  protected String getTypeName() {
    return "ProcessorContext";
  }

  private Invocation getInvocation() {
    requireLent();
    return invocation;
  }
}
