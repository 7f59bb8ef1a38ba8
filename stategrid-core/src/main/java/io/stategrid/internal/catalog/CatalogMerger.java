package io.stategrid.internal.catalog;

import io.stategrid.internal.schema.RecordLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Adds one member's declarations to a catalog, and lists those that conflict with it. */
public final class CatalogMerger {
  private static final String SETTING_REMEDY =
      "it must be equal on all members; to change it, stop the cluster and start every member with"
          + " the new value";
  private static final String RETENTION_REMEDY =
      "the retention must be equal on all members; 'stategrid catalog set-retention' changes it";
  private static final String LAYOUT_REMEDY =
      "components and enum constants may only be appended, never inserted, renamed, retyped or"
          + " rescaled";
  private static final String KIND_REMEDY = "a table is either copied or replicas-only";
  private static final String ID_REMEDY = "the two names have the same id; choose another name";

  private final Catalog catalog;
  private final boolean isRetentionChecked;
  private final Map<String, String> settings;
  private final Map<Integer, TableDeclaration> tablesById = new HashMap<>();
  private final Map<Integer, ProcessorDeclaration> processorsById = new HashMap<>();
  private final List<Conflict> conflicts = new ArrayList<>();

  /**
   * The outcome of a merge.
   *
   * @param catalog includes the declarations; the unchanged catalog if there are conflicts
   */
  public record Result(Catalog catalog, List<Conflict> conflicts) {
    public boolean hasConflicts() {
      return !conflicts.isEmpty();
    }
  }

  private CatalogMerger(Catalog catalog, boolean isRetentionChecked) {
    this.catalog = catalog;
    this.isRetentionChecked = isRetentionChecked;
    settings = new HashMap<>(catalog.getSettings());
    catalog.getTables().forEach(table -> tablesById.put(table.computeId(), table));
    catalog.getProcessors().forEach(known -> processorsById.put(known.computeId(), known));
  }

  /**
   * Adds the declarations of {@code request}. A readmitted member keeps its declared retentions
   * after an operator has changed them, as every running member does.
   */
  public static Result mergeRequest(Catalog catalog, JoinRequest request) {
    CatalogMerger merger = new CatalogMerger(catalog, !request.isReadmission());
    request.declarations().getSettings().forEach(merger::addSetting);
    request.declarations().getTables().forEach(merger::addTable);
    request.declarations().getProcessors().forEach(merger::addProcessor);
    return merger.createResult();
  }

  /**
   * Returns {@code catalog} with the settings of {@code declarations}, and with those of its
   * retentions that are longer. A shorter one, such as a forgotten option, would drop rows.
   */
  public static Catalog adoptSettings(Catalog catalog, Catalog declarations) {
    CatalogMerger merger = new CatalogMerger(catalog, true);
    merger.settings.putAll(declarations.getSettings());
    for (TableDeclaration table : declarations.getTables()) {
      merger.tablesById.computeIfPresent(
          table.computeId(),
          (_, known) -> table.outlasts(known) ? known.withRetention(table.retention()) : known);
    }
    return merger.createResult().catalog();
  }

  private void addSetting(String name, String value) {
    String known = settings.putIfAbsent(name, value);
    if (known != null && !known.equals(value)) {
      conflicts.add(new Conflict(name + "=" + value, name + "=" + known, SETTING_REMEDY));
    }
  }

  private void addTable(TableDeclaration table) {
    TableDeclaration known =
        Objects.requireNonNullElse(catalog.findTable(table.computeId()), table);
    RecordLayout layout = known.layout().merge(table.layout());
    if (!known.name().equals(table.name())) {
      addConflict(table, known, ID_REMEDY);
    } else if (known.isCopied() != table.isCopied()) {
      addConflict(table, known, KIND_REMEDY);
    } else if (layout == null) {
      addConflict(table, known, LAYOUT_REMEDY);
    } else if (isRetentionChecked && !Objects.equals(known.retention(), table.retention())) {
      addConflict(table, known, RETENTION_REMEDY);
    } else {
      tablesById.put(
          known.computeId(),
          new TableDeclaration(known.name(), known.isCopied(), known.retention(), layout));
    }
  }

  private void addProcessor(ProcessorDeclaration processor) {
    ProcessorDeclaration known = processorsById.getOrDefault(processor.computeId(), processor);
    RecordLayout arguments = known.arguments().merge(processor.arguments());
    RecordLayout result = known.result().merge(processor.result());
    if (!known.hasSameName(processor)) {
      addConflict(processor, known, ID_REMEDY);
    } else if (arguments == null || result == null) {
      addConflict(processor, known, LAYOUT_REMEDY + "; give the processor a new version");
    } else {
      processorsById.put(
          known.computeId(),
          new ProcessorDeclaration(
              known.name(), known.version(), arguments, result, known.isRetired()));
    }
  }

  private void addConflict(Object declared, Object recorded, String remedy) {
    conflicts.add(new Conflict(declared.toString(), recorded.toString(), remedy));
  }

  private Result createResult() {
    Catalog merged =
        new Catalog(
            catalog.getRevision(),
            settings,
            tablesById.values(),
            processorsById.values(),
            catalog.getIgnoredTableIds(),
            catalog.getRestoreId(),
            catalog.getClusterValues());
    if (merged.getEncoded().length > Catalog.MAX_LENGTH) {
      addConflict(
          "what would need length=" + merged.getEncoded().length,
          "a limit of " + Catalog.MAX_LENGTH + " bytes",
          "declare fewer tables or processors");
    }
    return new Result(conflicts.isEmpty() ? merged : catalog, List.copyOf(conflicts));
  }
}
