package io.stategrid.internal.catalog;

import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import io.stategrid.internal.schema.Identifiers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * An operator's change of the catalog, encoded in the order of its components.
 *
 * @param name the processor, the table or the cluster value
 * @param value the processor's version or 0 for all, the retention in nanoseconds, the table id,
 *     the backup id, or the new cluster value
 * @param writeId that of a {@link ClusterValue}
 */
public record CatalogChange(Kind kind, String name, long value, long writeId) {
  private static final int MAX_CLUSTER_VALUE_COUNT = 64;
  private static final int MAX_CLUSTER_VALUE_NAME_LENGTH = 100;
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** What the operator asks for. */
  public enum Kind {
    RETIRE_PROCESSOR,
    REINSTATE_PROCESSOR,
    SET_RETENTION,
    IGNORE_TABLE,
    END_RESTORE,
    SET_CLUSTER_VALUE
  }

  private CatalogChange(Kind kind, String name, long value) {
    this(kind, name, value, 0);
  }

  /** Returns a change that retires or reinstates one version of a processor, or else all. */
  public static CatalogChange setRetired(String name, OptionalInt version, boolean isRetired) {
    Identifiers.computeProcessorId(name, version.orElse(1)); // Validates both.
    return new CatalogChange(
        isRetired ? Kind.RETIRE_PROCESSOR : Kind.REINSTATE_PROCESSOR, name, version.orElse(0));
  }

  public static CatalogChange setRetention(String tableName, Duration retention) {
    return new CatalogChange(
        Kind.SET_RETENTION, tableName, Identifiers.checkRetention(tableName, retention).toNanos());
  }

  public static CatalogChange ignoreTable(int tableId) {
    if (tableId < Identifiers.FIRST_USER_ID) {
      throw new IllegalArgumentException(
          "tableId=" + tableId + " must be at least " + Identifiers.FIRST_USER_ID);
    }
    return new CatalogChange(Kind.IGNORE_TABLE, "", tableId);
  }

  /** Returns the change that opens a cluster, once it holds all rows of the backup. */
  public static CatalogChange endRestore(long backupId) {
    return new CatalogChange(Kind.END_RESTORE, "", backupId);
  }

  public static CatalogChange setClusterValue(String name, long value, long writeId) {
    if (name.isEmpty() || name.length() > MAX_CLUSTER_VALUE_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "name must have 1 to " + MAX_CLUSTER_VALUE_NAME_LENGTH + " characters");
    }
    return new CatalogChange(Kind.SET_CLUSTER_VALUE, name, value, writeId);
  }

  /**
   * Returns the next revision of {@code catalog}, or {@code catalog} if it has this change already.
   *
   * @throws IllegalArgumentException if it lacks the processor or the table
   */
  public Catalog applyTo(Catalog catalog) {
    return createCatalog(catalog, catalog.getRevision()).equals(catalog)
        ? catalog
        : createCatalog(catalog, catalog.getRevision() + 1);
  }

  public void write(WireWriter writer) {
    writer
        .writeVarint(KINDS.indexOf(kind))
        .writeString(name)
        .writeVarint(value)
        .writeVarint(writeId);
  }

  public static CatalogChange read(WireReader reader) {
    return new CatalogChange(
        reader.readChoice(KINDS), reader.readString(), reader.readVarint(), reader.readVarint());
  }

  private Catalog createCatalog(Catalog catalog, int revision) {
    List<TableDeclaration> tables = new ArrayList<>(catalog.getTables());
    List<ProcessorDeclaration> processors = new ArrayList<>(catalog.getProcessors());
    List<Integer> ignoredTableIds = new ArrayList<>(catalog.getIgnoredTableIds());
    long restoreId = catalog.getRestoreId();
    Map<String, ClusterValue> clusterValues = new HashMap<>(catalog.getClusterValues());
    switch (kind) {
      case RETIRE_PROCESSOR, REINSTATE_PROCESSOR -> changeProcessors(processors);
      case SET_RETENTION -> changeTable(tables);
      case IGNORE_TABLE -> ignoredTableIds.add((int) value);
      case END_RESTORE -> restoreId = restoreId == value ? 0 : restoreId;
      case SET_CLUSTER_VALUE -> changeClusterValue(clusterValues);
    }
    return new Catalog(
        revision,
        catalog.getSettings(),
        tables,
        processors,
        ignoredTableIds,
        restoreId,
        clusterValues);
  }

  private void changeClusterValue(Map<String, ClusterValue> clusterValues) {
    clusterValues.put(name, new ClusterValue(value, writeId));
    if (clusterValues.size() > MAX_CLUSTER_VALUE_COUNT) {
      throw new IllegalArgumentException(
          "name=%s would exceed the limit of %d cluster values"
              .formatted(name, MAX_CLUSTER_VALUE_COUNT));
    }
  }

  private void changeProcessors(List<ProcessorDeclaration> processors) {
    if (processors.stream().noneMatch(this::selectsProcessor)) {
      throw new IllegalArgumentException(
          "processor %s%s is not in the catalog, which has %s"
              .formatted(
                  name,
                  value == 0 ? "" : " version " + value,
                  processors.stream().map(ProcessorDeclaration::formatName).toList()));
    }
    processors.replaceAll(known ->
        selectsProcessor(known) ? known.withRetired(kind == Kind.RETIRE_PROCESSOR) : known);
  }

  private boolean selectsProcessor(ProcessorDeclaration processor) {
    return processor.name().equals(name) && (value == 0 || processor.version() == value);
  }

  private void changeTable(List<TableDeclaration> tables) {
    List<String> names =
        tables.stream()
            .filter(table -> !table.isCopied() || table.retention() != null)
            .map(TableDeclaration::name)
            .toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException(
          "table=%s is not among the tables that are replicas-only or have a retention: %s"
              .formatted(name, names));
    }
    Duration retention = Identifiers.checkRetention(name, Duration.ofNanos(value));
    tables.replaceAll(known -> known.name().equals(name) ? known.withRetention(retention) : known);
  }
}
