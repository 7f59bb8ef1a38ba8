package io.stategrid;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the members of a cluster have declared. A layout has the form of a record header, such as
 * {@code (long quantity, @DecimalPlaces(4) long price)}, and every component that any member has
 * appended.
 *
 * @param settings the settings that are equal on all members, in their text form
 * @param tables in the order of their names
 * @param processors in the order of their names and versions
 */
public record ClusterCatalog(
    Map<String, String> settings, List<TableEntry> tables, List<ProcessorEntry> processors) {

  /** Copies the collections. */
  public ClusterCatalog {
    settings = Collections.unmodifiableMap(new TreeMap<>(settings));
    tables = List.copyOf(tables);
    processors = List.copyOf(processors);
  }

  /**
   * One table.
   *
   * @param retention the one in force, or null if rows never expire
   */
  public record TableEntry(
      String name, boolean isCopied, @Nullable Duration retention, String layout) {}

  /** One version of a processor. */
  public record ProcessorEntry(
      String name, int version, boolean isRetired, String argumentLayout, String resultLayout) {}
}
