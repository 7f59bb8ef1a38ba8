package io.stategrid.cli.operator;

import io.stategrid.GridConfig;
import io.stategrid.Table;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogChange;
import io.stategrid.internal.catalog.ProcessorDeclaration;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.risk.RiskModel;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stategrid catalog} and its subcommands. */
@Command(
    name = "catalog",
    description = "Shows or changes the cluster's tables, processors and shared settings.",
    subcommands = {
      CatalogCommand.ListCommand.class,
      CatalogCommand.RetireCommand.class,
      CatalogCommand.ReinstateCommand.class,
      CatalogCommand.SetRetentionCommand.class,
      CatalogCommand.IgnoreTableCommand.class,
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class CatalogCommand {
  @Command(name = "list", description = "Prints every declaration.")
  static final class ListCommand extends ClusterCommand {
    @Override
    int execute(PrintWriter output) throws IOException {
      try (ClusterConnection connection = openConnection()) {
        Catalog catalog = connection.requestCatalog(null);
        if (!catalog.isEstablished()) {
          output.println(
              "The catalog is empty: no member has been admitted. See the members' logs.");
        }
        catalog.getSettings().forEach((name, value) -> output.println(name + "=" + value));
        catalog.getTables().forEach(output::println);
        for (ProcessorDeclaration processor : catalog.getProcessors()) {
          output.println((processor.isRetired() ? "retired " : "") + processor);
        }
        catalog.getIgnoredTableIds().forEach(id -> output.println("ignored table id " + id));
        return 0;
      }
    }
  }

  /** Retires or reinstates the selected versions of a processor. */
  abstract static class ProcessorCommand extends ClusterCommand {
    @Parameters(paramLabel = "PROCESSOR", description = "The name of the processor.")
    String name;

    @Option(names = "--version", description = "Only this version (default: all).")
    @Nullable Integer version;

    int setRetired(boolean isRetired, PrintWriter output) throws IOException {
      CatalogChange change =
          CatalogChange.setRetired(
              name, version == null ? OptionalInt.empty() : OptionalInt.of(version), isRetired);
      try (ClusterConnection connection = openConnection()) {
        for (ProcessorDeclaration processor : connection.requestCatalog(change).getProcessors()) {
          if (processor.name().equals(name)) {
            output.printf(
                "%s is %s.%n",
                processor.formatName(), processor.isRetired() ? "retired" : "not retired");
          }
        }
        return 0;
      }
    }
  }

  @Command(
      name = "retire",
      description = "Refuses all calls of a processor, and lets members without it own partitions.")
  static final class RetireCommand extends ProcessorCommand {
    @Override
    int execute(PrintWriter output) throws IOException {
      return setRetired(true, output);
    }
  }

  @Command(name = "reinstate", description = "Reverses the retirement of a processor.")
  static final class ReinstateCommand extends ProcessorCommand {
    @Override
    int execute(PrintWriter output) throws IOException {
      return setRetired(false, output);
    }
  }

  @Command(
      name = "set-retention",
      description =
          "Changes the retention of tables at once. Members that start later must declare it.")
  static final class SetRetentionCommand extends ClusterCommand {
    @Parameters(index = "0", paramLabel = "DURATION", description = "The new retention.")
    String retentionText;

    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "TABLE",
        description = "The names of tables that have a retention, or are replicas-only.")
    List<String> tableNames;

    @Override
    int execute(PrintWriter output) throws IOException {
      Duration retention = SettingParser.parseDuration("DURATION", retentionText);
      requireDeclarable(retention);
      List<CatalogChange> changes =
          tableNames.stream().map(name -> CatalogChange.setRetention(name, retention)).toList();
      try (ClusterConnection connection = openConnection()) {
        // A misspelt name changes none of the tables.
        Catalog catalog = connection.requestCatalog(null);
        changes.forEach(change -> change.applyTo(catalog));
        for (CatalogChange change : changes) {
          connection.requestCatalog(change);
          output.printf("Table %s has retention=%s.%n", change.name(), retentionText);
        }
        return 0;
      }
    }

    /** Some tables of the risk model have a fixed retention. */
    private void requireDeclarable(Duration retention) {
      GridConfig.Builder builder = GridConfig.builder().setDataDirectory(Path.of("unused"));
      for (Table<?> table : new RiskModel(retention).registerWith(builder).build().getTables()) {
        if (tableNames.contains(table.getName()) && !retention.equals(table.getRetention())) {
          throw new IllegalArgumentException(
              "the risk model fixes the retention of table=%s, so no member could declare retention=%s at its next start"
                  .formatted(table.getName(), retentionText));
        }
      }
    }
  }

  @Command(
      name = "ignore-table",
      description = "Lets members start although none declares a stored table. Its rows are kept.")
  static final class IgnoreTableCommand extends ClusterCommand {
    @Parameters(paramLabel = "ID", description = "The table id that the members' logs name.")
    int tableId;

    @Override
    int execute(PrintWriter output) throws IOException {
      CatalogChange change = CatalogChange.ignoreTable(tableId);
      try (ClusterConnection connection = openConnection()) {
        connection.requestCatalog(change);
        output.printf("Table id %d needs no declaration.%n", tableId);
        return 0;
      }
    }
  }
}
