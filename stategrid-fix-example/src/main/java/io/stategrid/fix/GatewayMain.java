package io.stategrid.fix;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.Table;
import io.stategrid.TerminationCause;
import io.stategrid.risk.NameEntry;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.OrderChecker;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskModel;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import quickfix.ConfigError;
import quickfix.SessionSettings;

/**
 * Runs a gateway that takes one request per line from standard input, until the input ends or the
 * grid terminates.
 */
public final class GatewayMain {
  private static final RiskModel MODEL = new RiskModel();

  private GatewayMain() {}

  /** Takes a properties file of grid settings, and a QuickFIX/J settings file. */
  public static void main(String[] args) throws IOException, ConfigError {
    if (args.length != 2) {
      System.err.println("usage: GatewayMain GRID_PROPERTIES_FILE SESSION_SETTINGS_FILE");
      System.exit(2);
    }
    SessionSettings settings = new SessionSettings(args[1]);
    try (Grid grid = joinGrid(Path.of(args[0]), GatewaySettings.parseMaxAllowance(settings) > 0)) {
      runGateway(grid, settings);
    }
  }

  static Grid joinGrid(Path propertiesFile, boolean hasAllowances) throws IOException {
    return Grid.join(readConfig(propertiesFile, hasAllowances));
  }

  static GridConfig readConfig(Path propertiesFile, boolean hasAllowances) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(propertiesFile)) {
      properties.load(reader);
    }
    List<Table<?>> tables = new ArrayList<>(List.of(OpenOrder.TABLE, NameEntry.TABLE));
    tables.addAll(OrderChecker.TABLES);
    tables.addAll(hasAllowances ? OrderChecker.ALLOWANCE_TABLES : List.of());
    GridConfig.Builder builder =
        GridConfig.builder()
            .setOwnPartitions(false)
            .setCopiedTables(tables.stream().map(Table::getName).toList());
    tables.forEach(builder::addTable);
    properties
        .stringPropertyNames()
        .forEach(name -> builder.set(name, properties.getProperty(name)));
    // Only an owner declares a retention, so that a gateway fits a cluster with any.
    GridConfig config = builder.build();
    return config.isOwnPartitions() ? MODEL.registerWith(builder).build() : config;
  }

  static void runGateway(Grid grid, SessionSettings settings) throws ConfigError, IOException {
    try (OrderGateway gateway = new OrderGateway(grid, MODEL, settings)) {
      // SIGTERM must end a logon attempt too, which would otherwise count as a logon.
      Runtime.getRuntime().addShutdownHook(new Thread(gateway::close, "fix-shutdown"));
      CompletableFuture<Void> exit =
          grid.getTermination().thenAcceptAsync(cause -> exitAfterTermination(cause, gateway));
      BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      try (RequestQueue requests = new RequestQueue(gateway, new Registry(grid), IO::println)) {
        for (String line; (line = input.readLine()) != null; ) {
          requests.submitLine(line.strip());
        }
      }
      exit.cancel(false);
    }
  }

  /** The main thread may be blocked on its input. */
  private static void exitAfterTermination(TerminationCause cause, OrderGateway gateway) {
    if (cause != TerminationCause.CLOSED) {
      System.err.println(
          "the grid has terminated with cause=" + cause + "; start the gateway again");
      gateway.close();
      System.exit(1);
    }
  }
}
