package io.stategrid;

import io.stategrid.internal.schema.Identifiers;
import io.stategrid.internal.schema.RowBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A named table whose rows are records of type {@code T}. A row is addressed by a routing key,
 * which selects the partition, and a long or string row key. Immutable and thread-safe.
 *
 * <p>Declare it to the cluster with {@link GridConfig.Builder#addTable}. A call with a table that
 * no member has declared, or with another layout, throws an {@link IllegalArgumentException}.
 *
 * <p>A name has 1 to 100 letters, digits and the characters {@code _ . -}.
 */
public final class Table<T> {
  private final int id;
  private final String name;
  private final Schema<T> schema;
  private final @Nullable Duration retention;

  private Table(String name, Schema<T> schema, boolean isCopied, @Nullable Duration retention) {
    this.id = Identifiers.computeTableId(name, isCopied);
    this.name = name;
    this.schema = schema;
    this.retention = retention;
  }

  /**
   * Declares a table that each process reads from its own copy, unless {@code copied_tables}
   * excludes it.
   */
  public static <T extends Record> Table<T> of(String name, Class<T> rowType) {
    return new Table<>(name, Schema.of(rowType), true, null);
  }

  /**
   * Declares a copied table whose rows the primary deletes at least {@code retention} after their
   * last write. Subscriptions see those deletes. A row can stay for longer, so where the exact time
   * matters, store it in the row.
   */
  public static <T extends Record> Table<T> of(String name, Class<T> rowType, Duration retention) {
    return new Table<>(name, Schema.of(rowType), true, Identifiers.checkRetention(name, retention));
  }

  /** Declares a table that only a partition's replicas hold, for use by entry processors. */
  public static <T extends Record> Table<T> ofReplicasOnly(String name, Class<T> rowType) {
    return new Table<>(name, Schema.of(rowType), false, null);
  }

  /**
   * Declares a replicas-only table whose rows expire at least {@code retention} after a write,
   * counting the time for which the cluster is stopped, unless all of a partition's hosts reboot.
   */
  public static <T extends Record> Table<T> ofReplicasOnly(
      String name, Class<T> rowType, Duration retention) {
    return new Table<>(
        name, Schema.of(rowType), false, Identifiers.checkRetention(name, retention));
  }

  /** Returns a hash of the name, at least 16. Bit 0 is set for a replicas-only table. */
  public int getId() {
    return id;
  }

  public String getName() {
    return name;
  }

  public Schema<T> getSchema() {
    return schema;
  }

  /** Returns whether processes may keep a local copy. */
  public boolean isCopied() {
    return (id & 1) == 0;
  }

  /** Returns the minimum lifetime of a row after its last write, or null if rows never expire. */
  public @Nullable Duration getRetention() {
    return retention;
  }

  /** Allocates a reusable, absent row with long key 0. */
  public Row<T> newRow() {
    return new RowBuffer<>(this);
  }

  @Override
  public String toString() {
    return name;
  }
}
