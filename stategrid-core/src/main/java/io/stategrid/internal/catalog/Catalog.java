package io.stategrid.internal.catalog;

import io.stategrid.ClusterCatalog;
import io.stategrid.GridConfig;
import io.stategrid.internal.config.SettingParser;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The declarations of a cluster, or those of one member. Immutable.
 *
 * <p>A cluster's catalog never drops a table or a processor, and their layouts only grow, so stored
 * rows keep their meaning however long ago their writer left.
 */
public final class Catalog {
  /** The catalog of a cluster that has admitted no member since it began to keep one. */
  public static final Catalog EMPTY =
      new Catalog(0, Map.of(), List.of(), List.of(), List.of(), 0, Map.of());

  /** The limit of the encoded length in bytes. Every voter saves the catalog with each commit. */
  public static final int MAX_LENGTH = 1 << 20;

  private final int revision;
  private final Map<String, String> settings;
  private final Map<Integer, TableDeclaration> tablesById = new LinkedHashMap<>();
  private final Map<Integer, ProcessorDeclaration> processorsById = new LinkedHashMap<>();
  private final List<Integer> ignoredTableIds;
  private final long restoreId;
  private final Map<String, ClusterValue> clusterValues;
  private final byte[] encoded;

  Catalog(
      int revision,
      Map<String, String> settings,
      Collection<TableDeclaration> tables,
      Collection<ProcessorDeclaration> processors,
      Collection<Integer> ignoredTableIds,
      long restoreId,
      Map<String, ClusterValue> clusterValues) {
    this.clusterValues = Map.copyOf(clusterValues);
    this.restoreId = restoreId;
    this.revision = revision;
    this.settings = Collections.unmodifiableMap(new TreeMap<>(settings));
    tables.stream()
        .sorted(Comparator.comparing(TableDeclaration::name))
        .forEach(table -> tablesById.put(table.computeId(), table));
    processors.stream()
        .sorted(
            Comparator.comparing(ProcessorDeclaration::name)
                .thenComparingInt(ProcessorDeclaration::version))
        .forEach(processor -> processorsById.put(processor.computeId(), processor));
    this.ignoredTableIds = ignoredTableIds.stream().distinct().sorted().toList();
    encoded = CatalogCodec.encode(this);
  }

  /** Returns what a member with {@code config} declares. */
  public static Catalog of(GridConfig config) {
    return new Catalog(
        0,
        Map.of(
            "durability", config.getDurability().name().toLowerCase(Locale.ROOT),
            "max_read_lead", SettingParser.formatDuration(config.getMaxReadLead()),
            "max_staleness", SettingParser.formatDuration(config.getMaxStaleness()),
            "owners_per_host", Integer.toString(config.getOwnersPerHost())),
        config.getTables().stream().map(TableDeclaration::of).toList(),
        config.getProcessors().stream().map(ProcessorDeclaration::of).toList(),
        List.of(),
        0,
        Map.of());
  }

  /**
   * Returns the first catalog of a cluster that restores a backup with this catalog. It has only
   * the tables: the new members declare their own settings and processors.
   */
  public Catalog createForRestore(long backupId) {
    return new Catalog(0, Map.of(), getTables(), List.of(), ignoredTableIds, backupId, Map.of());
  }

  /** Returns the id of the backup that is being restored, or 0. Until then no application joins. */
  public long getRestoreId() {
    return restoreId;
  }

  /** Allocates nothing. */
  public ClusterValue getClusterValue(String name) {
    return clusterValues.getOrDefault(name, ClusterValue.UNSET);
  }

  Map<String, ClusterValue> getClusterValues() {
    return clusterValues;
  }

  /** Returns the number of changes that operators have made. */
  public int getRevision() {
    return revision;
  }

  /** Returns whether a member's declarations have been added. */
  public boolean isEstablished() {
    return !settings.isEmpty();
  }

  /** Returns the text forms of the settings that must be equal on all members, by name. */
  public Map<String, String> getSettings() {
    return settings;
  }

  /** Returns the tables in the order of their names. */
  public Collection<TableDeclaration> getTables() {
    return Collections.unmodifiableCollection(tablesById.values());
  }

  /** Returns the processors in the order of their names and versions. */
  public Collection<ProcessorDeclaration> getProcessors() {
    return Collections.unmodifiableCollection(processorsById.values());
  }

  /** Returns the processors by id, in the order of {@link #getProcessors}. */
  public Map<Integer, ProcessorDeclaration> getProcessorsById() {
    return Collections.unmodifiableMap(processorsById);
  }

  /** Returns the ids of the stored tables that an operator has exempted from being declared. */
  public List<Integer> getIgnoredTableIds() {
    return ignoredTableIds;
  }

  /** Returns the table with {@code tableId}, or with that id as copied or replicas-only. */
  public @Nullable TableDeclaration findTable(int tableId) {
    return tablesById.getOrDefault(tableId, tablesById.get(tableId ^ 1));
  }

  public boolean hasTable(int tableId) {
    return tablesById.containsKey(tableId);
  }

  public @Nullable ProcessorDeclaration findProcessor(int processorId) {
    return processorsById.get(processorId);
  }

  /** Returns the retention of each table that has one, by table id. */
  public Map<Integer, Duration> getRetentions() {
    Map<Integer, Duration> retentions = new LinkedHashMap<>();
    tablesById.forEach((tableId, table) -> {
      if (table.retention() != null) {
        retentions.put(tableId, table.retention());
      }
    });
    return retentions;
  }

  /** Returns this catalog in the form of the public API. */
  public ClusterCatalog toClusterCatalog() {
    return new ClusterCatalog(
        settings,
        getTables().stream().map(TableDeclaration::toEntry).toList(),
        getProcessors().stream().map(ProcessorDeclaration::toEntry).toList());
  }

  /** Returns the result of {@link CatalogCodec#encode}, which must not be modified. */
  byte[] getEncoded() {
    return encoded;
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Catalog other && Arrays.equals(encoded, other.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }

  @Override
  public String toString() {
    return "Catalog[settings=%s, tables=%s, processors=%s]"
        .formatted(settings, getTables(), getProcessors());
  }
}
