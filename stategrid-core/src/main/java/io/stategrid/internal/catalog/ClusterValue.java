package io.stategrid.internal.catalog;

/**
 * A {@linkplain io.stategrid.Grid#getClusterValue cluster value}.
 *
 * @param writeId random for each call that sets it, by which that call recognizes its own commit
 */
public record ClusterValue(long value, long writeId) {
  static final ClusterValue UNSET = new ClusterValue(0, 0);
}
