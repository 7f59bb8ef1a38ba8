package io.stategrid.internal.catalog;

import io.stategrid.ClusterCatalog;
import io.stategrid.Table;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.schema.Identifiers;
import io.stategrid.internal.schema.RecordLayout;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A {@link Table} without its Java classes. */
public record TableDeclaration(
    String name, boolean isCopied, @Nullable Duration retention, RecordLayout layout) {

  public static TableDeclaration of(Table<?> table) {
    return new TableDeclaration(
        table.getName(),
        table.isCopied(),
        table.getRetention(),
        RecordLayout.of(table.getSchema()));
  }

  public int computeId() {
    return Identifiers.computeTableId(name, isCopied);
  }

  /** Returns whether {@code other} can access this table's rows. Its retention does not matter. */
  boolean includes(TableDeclaration other) {
    return name.equals(other.name) && isCopied == other.isCopied && layout.includes(other.layout);
  }

  /**
   * Returns whether this table keeps a row for longer than {@code other} does, in a way that {@code
   * set-retention} can reverse. That command gives no copied table its first retention.
   */
  boolean outlasts(TableDeclaration other) {
    return other.retention != null
        && (retention == null ? !isCopied : retention.compareTo(other.retention) > 0);
  }

  TableDeclaration withRetention(@Nullable Duration newRetention) {
    return new TableDeclaration(name, isCopied, newRetention, layout);
  }

  ClusterCatalog.TableEntry toEntry() {
    return new ClusterCatalog.TableEntry(name, isCopied, retention, layout.toString());
  }

  @Override
  public String toString() {
    return (isCopied ? "table " : "replicas-only table ")
        + name
        + layout
        + (retention == null ? "" : " with retention=" + SettingParser.formatDuration(retention));
  }
}
