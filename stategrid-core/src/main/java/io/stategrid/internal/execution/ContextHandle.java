package io.stategrid.internal.execution;

import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.internal.schema.CallLoan;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reusable context, as one call of a processor sees it. See {@link CallLoan}. */
final class ContextHandle implements ProcessorContext {
  private @Nullable Invocation invocation;

  ContextHandle(Invocation invocation) {
    this.invocation = invocation;
  }

  /** Makes every later use throw. */
  void revoke() {
    invocation = null;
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
  public boolean isRowMemoryLow() {
    return getInvocation().isRowMemoryLow();
  }

  @Override
  public long getClusterValue(String name) {
    return getInvocation().getClusterValue(name);
  }

  @Override
  public @Nullable Duration getRetention(Table<?> table) {
    return getInvocation().getRetention(table);
  }

  @Override
  public long getMinExpiredAgeMs(Table<?> table) {
    return getInvocation().getMinExpiredAgeMs(table);
  }

  @Override
  public long getLossEpoch() {
    return getInvocation().getLossEpoch();
  }

  @Override
  public long getCallerMemberId() {
    return getInvocation().getCallerMemberId();
  }

  @Override
  public long getMemberUptimeMs(long memberId) {
    return getInvocation().getMemberUptimeMs(memberId);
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
  public void ignoreMemoryLimit() {
    getInvocation().ignoreMemoryLimit();
  }

  @Override
  public void reject() {
    getInvocation().reject();
  }

  private Invocation getInvocation() {
    Invocation current = invocation;
    if (current == null || !current.isOnCurrentThread()) {
      throw CallLoan.createLifetimeError("ProcessorContext");
    }
    return current;
  }
}
