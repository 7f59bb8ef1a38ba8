package io.stategrid.internal.catalog;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.Processor;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.internal.jit.OutOfLine;
import io.stategrid.internal.schema.Fingerprints;
import io.stategrid.internal.schema.RowBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks the {@link Table} and {@link Processor} objects that an application passes against the
 * catalog. Admission checks only those of the {@link GridConfig}, and a call may use any others.
 *
 * <p>Any thread may call it. A row that has passed costs one comparison, and any other such object
 * one lookup of its fingerprint, with no lock and no allocation.
 */
public final class DeclarationGate {
  /** A catalog, and the fingerprints that have passed it. The set is copied on write. */
  private record Snapshot(Catalog catalog, LongHashSet fingerprints) {}

  private final GridConfig config;
  private final Catalog ownDeclarations;
  private final AtomicReference<Snapshot> snapshot = new AtomicReference<>();

  /** That of {@link #snapshot}, which is replaced first. A read loads only this field. */
  private volatile Catalog catalog = Catalog.EMPTY;

  /** Creates a gate that accepts the declarations of {@code config} until its admission. */
  public DeclarationGate(GridConfig config) {
    this.config = config;
    ownDeclarations = Catalog.of(config);
    replaceCatalog(ownDeclarations);
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Makes later checks use {@code next}. Agent thread only. */
  public void updateCatalog(Catalog next) {
    if (!next.equals(catalog)) {
      replaceCatalog(next);
    }
  }

  /** Throws an IllegalArgumentException unless the catalog includes the table of {@code row}. */
  public void requireDeclared(Row<?> row) {
    Catalog current = catalog;
    if (!RowBuffer.from(row).wasCheckedAgainst(current)) {
      requireDeclared(row.getTable());
      ((RowBuffer<?>) row).setCheckedCatalog(current);
    }
  }

  public void requireDeclared(Row<?>[] rows) {
    for (Row<?> row : rows) {
      requireDeclared(row);
    }
  }

  /** Throws an IllegalArgumentException unless the catalog includes {@code table}. */
  @OutOfLine
  public void requireDeclared(Table<?> table) {
    String error = findError(table);
    if (error != null) {
      throw new IllegalArgumentException(error);
    }
  }

  /**
   * Checks a table that a processor uses, which also relies on its retention. That may be the
   * registered one after an operator has changed it, but no longer one that was never declared.
   */
  public void requireRetained(Table<?> table) {
    requireDeclared(table);
    TableDeclaration used = TableDeclaration.of(table);
    TableDeclaration registered = ownDeclarations.findTable(table.getId());
    TableDeclaration known =
        Objects.requireNonNull(
            registered != null ? registered : getCatalog().findTable(table.getId()));
    if (used.outlasts(known)) {
      throw new IllegalArgumentException(
          "the call uses %s, but the cluster keeps its rows for less time: %s"
              .formatted(used, known));
    }
  }

  /**
   * Throws if the catalog has components of the arguments of {@code processor} that it lacks. Call
   * it for arguments with unknown content, which the processor would otherwise ignore.
   */
  public void requireAllArguments(Processor<?, ?> processor) {
    ProcessorDeclaration own = ProcessorDeclaration.of(processor);
    ProcessorDeclaration known = getCatalog().findProcessor(processor.getId());
    if (known != null
        && known.arguments().components().size() > own.arguments().components().size()) {
      throw new GridException(
          "the call sets an appended component of the arguments %s, but the primary has only %s"
              .formatted(known.arguments(), own.arguments()));
    }
  }

  /** Returns why the catalog does not allow calls of {@code processor}, or null. */
  public @Nullable String findError(Processor<?, ?> processor) {
    Snapshot current = getSnapshot();
    long fingerprint = Fingerprints.computeForProcessor(processor);
    return current.fingerprints().contains(fingerprint)
        ? null
        : recordCheck(current, fingerprint, checkProcessor(current.catalog(), processor));
  }

  private @Nullable String findError(Table<?> table) {
    Snapshot current = getSnapshot();
    long fingerprint = Fingerprints.computeForTable(table);
    return current.fingerprints().contains(fingerprint)
        ? null
        : recordCheck(current, fingerprint, checkTable(current.catalog(), table));
  }

  private Snapshot getSnapshot() {
    return Objects.requireNonNull(snapshot.get());
  }

  /** Checks the registered objects in advance, so that their first use allocates nothing. */
  private void replaceCatalog(Catalog next) {
    LongHashSet fingerprints = new LongHashSet();
    config.getTables().stream()
        .filter(table -> checkTable(next, table) == null)
        .forEach(table -> fingerprints.add(Fingerprints.computeForTable(table)));
    config.getProcessors().stream()
        .filter(processor -> checkProcessor(next, processor) == null)
        .forEach(processor -> fingerprints.add(Fingerprints.computeForProcessor(processor)));
    snapshot.set(new Snapshot(next, fingerprints));
    catalog = next;
  }

  /** Returns {@code error}. If the snapshot has been replaced, the next use repeats the check. */
  private @Nullable String recordCheck(Snapshot current, long fingerprint, @Nullable String error) {
    if (error == null) {
      LongHashSet fingerprints = new LongHashSet(current.fingerprints().capacity());
      current.fingerprints().forEachLong(fingerprints::add);
      fingerprints.add(fingerprint);
      snapshot.compareAndSet(current, new Snapshot(current.catalog(), fingerprints));
    }
    return error;
  }

  private static @Nullable String checkProcessor(Catalog catalog, Processor<?, ?> processor) {
    ProcessorDeclaration used = ProcessorDeclaration.of(processor);
    ProcessorDeclaration known = catalog.findProcessor(processor.getId());
    if (known == null) {
      return "processor " + used.formatName() + " is not registered by any member";
    }
    if (!known.includes(used)) {
      return describeMismatch(used, known, "addProcessor");
    }
    return known.isRetired()
        ? "processor %s is retired; 'stategrid catalog reinstate' reverses that"
            .formatted(used.formatName())
        : null;
  }

  private static @Nullable String checkTable(Catalog catalog, Table<?> table) {
    TableDeclaration used = TableDeclaration.of(table);
    TableDeclaration known = catalog.findTable(table.getId());
    if (known == null) {
      return "table=%s is not declared: pass it to GridConfig.Builder.addTable. The declared tables are %s"
          .formatted(table, catalog.getTables().stream().map(TableDeclaration::name).toList());
    }
    return known.includes(used) ? null : describeMismatch(used, known, "addTable");
  }

  private static String describeMismatch(Object used, Object known, String methodName) {
    return "the call uses %s, but the catalog has %s. Only appending is compatible, and GridConfig.Builder.%s declares it"
        .formatted(used, known, methodName);
  }
}
