package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.Outcome;
import io.stategrid.UpdateResult;
import io.stategrid.cli.Main;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskResult;
import io.stategrid.risk.TradeArguments;
import io.stategrid.testkit.cluster.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Members with a secret and the risk model, and the commands that operate them. */
final class OperatedCluster implements AutoCloseable {
  static final RiskModel MODEL = new RiskModel();

  private static final String SECRET = "a secret for tests only";

  /** The exit code and the output of a command. */
  record Result(int exitCode, String text) {
    void assertMatches(int expectedExitCode, String... expectedParts) {
      assertEquals(expectedExitCode, exitCode, text);
      assertContains(expectedParts);
    }

    void assertContains(String... expectedParts) {
      for (String part : expectedParts) {
        assertTrue(text.contains(part), part + " is not in:\n" + text);
      }
    }
  }

  final TestCluster members;
  final Path secretFile;
  final Path settingsFile;
  private final AtomicBoolean isTrading = new AtomicBoolean();
  private CompletableFuture<Long> trading = CompletableFuture.completedFuture(0L);

  OperatedCluster(Path directory) throws IOException {
    this(directory, 3);
  }

  OperatedCluster(Path directory, int memberCount) throws IOException {
    this(directory, memberCount, MODEL::registerWith);
  }

  OperatedCluster(Path directory, int memberCount, UnaryOperator<GridConfig.Builder> configurer)
      throws IOException {
    members =
        TestCluster.start(
            directory, memberCount, builder -> configurer.apply(builder).setClusterSecret(SECRET));
    secretFile = Files.writeString(directory.resolve("secret"), SECRET + "\n");
    settingsFile =
        Files.writeString(
            directory.resolve("settings.yaml"),
            "cluster_name: test-cluster\nseeds: "
                + members.getConfig(0).getSeeds().stream()
                    .map(SettingParser::formatAddress)
                    .toList());
  }

  Result runCommand(Object... arguments) {
    return executeCommand(
        Stream.concat(
            Stream.of(arguments),
            Stream.of("--settings", settingsFile, "--secret-file", secretFile)));
  }

  /** Runs {@code action} on the command's thread once it has printed {@code cue}. */
  Result runCommandWithAction(String cue, Runnable action, Object... arguments) {
    StringWriter text =
        new StringWriter() {
          private boolean hasRun;

          @Override
          public void flush() {
            if (!hasRun && toString().contains(cue)) {
              hasRun = true;
              action.run();
            }
          }
        };
    Result result =
        executeCommand(
            Stream.concat(
                Stream.of(arguments),
                Stream.of("--settings", settingsFile, "--secret-file", secretFile)),
            text);
    assertTrue(result.text().contains(cue), result::text);
    return result;
  }

  static Result executeCommand(Stream<Object> arguments) {
    return executeCommand(arguments, new StringWriter());
  }

  private static Result executeCommand(Stream<Object> arguments, StringWriter text) {
    PrintWriter writer =
        new PrintWriter(text, true) {
          @Override
          public void print(String string) {
            super.print(string);
            flush();
          }
        };
    String[] line = arguments.map(Object::toString).toArray(String[]::new);
    int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute(line);
    return new Result(exitCode, text.toString());
  }

  /** Repeats a command until its output contains {@code expectedPart}. */
  Result waitForOutput(String expectedPart, Object... arguments) throws InterruptedException {
    Result result = runCommand(arguments);
    while (!result.text().contains(expectedPart)) {
      Thread.sleep(100);
      result = runCommand(arguments);
    }
    return result;
  }

  /** Buys one of each of the instruments 0 to 99 of {@code book}, in that order, repeatedly. */
  void startTrading(long book) {
    Grid grid = members.getMember(0);
    isTrading.set(true);
    trading =
        CompletableFuture.supplyAsync(
            () -> {
              long tradeCount = 0;
              for (; isTrading.get(); tradeCount += 100) {
                List<CompletableFuture<UpdateResult<RiskResult>>> results = new ArrayList<>();
                for (int instrument = 0; instrument < 100; instrument++) {
                  TradeArguments trade =
                      new TradeArguments(
                          instrument, 1, 10_000, "e" + (tradeCount + instrument), "");
                  results.add(grid.updateAsync(MODEL.getTradeProcessor(), book, trade));
                }
                results.forEach(result -> assertEquals(Outcome.APPLIED, result.join().outcome()));
              }
              return tradeCount;
            },
            Thread.ofPlatform()::start);
  }

  /** Returns the number of trades, all of which were applied. */
  long stopTrading() {
    isTrading.set(false);
    return trading.join();
  }

  @Override
  public void close() {
    isTrading.set(false);
    members.close();
  }
}
