package io.stategrid.systemtests;

import io.stategrid.testkit.simulation.seeded.SeedRangeRunner;
import io.stategrid.testkit.simulation.seeded.SeedResult;
import io.stategrid.testkit.simulation.seeded.SeededSimulation;
import io.stategrid.testkit.simulation.seeded.SimulationOptions;
import io.stategrid.testkit.simulation.seeded.SimulationOptions.FaultProfile;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a range of seeds, or replays one with its event log. */
@Command(
    name = "simulate",
    showDefaultValues = true,
    description = {
      "Runs the grid in a deterministic simulation with random faults, and checks its guarantees.",
      "Exits with 1 if a seed fails."
    })
public final class SimulateCommand implements Callable<Integer> {
  private static final long PROGRESS_INTERVAL = 1_000;

  @Spec
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  private CommandSpec spec;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--seeds", description = "The number of consecutive seeds.")
  private long seedCount = 1_000;

  @Option(names = "--threads", description = "The number of seeds that run in parallel.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Run only the first seed, and print its event log.")
  private boolean isTraced;

  @Option(
      names = "--hosts",
      description = "The number of hosts; 0 draws a small topology from each seed.")
  private int hostCount;

  @Option(names = "--processes-per-host", description = "The processes on each of the --hosts.")
  private int processesPerHost = 4;

  @Option(names = "--faults", description = "The favored faults: ${COMPLETION-CANDIDATES}.")
  private FaultProfile faultProfile = FaultProfile.ALL;

  private long completedCount;

  @Override
  public Integer call() {
    if (seedCount < 1 || threadCount < 1) {
      throw new ParameterException(
          spec.commandLine(),
          "--seeds=%d and --threads=%d must be positive".formatted(seedCount, threadCount));
    }
    PrintWriter out = spec.commandLine().getOut();
    SimulationOptions options = createOptions();
    boolean hasPassed = isTraced ? traceSeed(out, options) : runSeeds(out, options);
    out.flush();
    return hasPassed ? 0 : 1;
  }

  private SimulationOptions createOptions() {
    try {
      return new SimulationOptions(hostCount, processesPerHost, faultProfile);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  private boolean traceSeed(PrintWriter out, SimulationOptions options) {
    SeedResult result = SeededSimulation.traceSeed(firstSeed, options, out::println);
    Throwable failure = result.failure();
    if (failure != null) {
      failure.printStackTrace(out);
    }
    out.printf(
        "seed %d %s, traffic hash %016x%n",
        firstSeed, failure == null ? "passed" : "FAILED", result.trafficHash());
    return failure == null;
  }

  private boolean runSeeds(PrintWriter out, SimulationOptions options) {
    long startNs = System.nanoTime();
    SeedRangeRunner.Summary summary =
        SeedRangeRunner.runSeeds(
            firstSeed, seedCount, threadCount, options, result -> printResult(out, result));
    out.printf("%n%-56s %15s %10s%n", "counter", "total", "seeds");
    summary
        .counterTotals()
        .forEach((name, total) ->
            out.printf("%-56s %,15d %,10d%n", name, total, summary.counterSeedCounts().get(name)));
    out.printf(
        "%n%,d seeds from %d on: %,d failed, in %.1f s on %d threads%n",
        seedCount,
        firstSeed,
        summary.failures().size(),
        (System.nanoTime() - startNs) / 1e9,
        threadCount);
    if (!summary.failures().isEmpty()) {
      out.printf(
          "Replay: ./stategrid simulate --trace --seed %d --faults %s --hosts %d"
              + " --processes-per-host %d%n",
          summary.failures().getFirst().seed(), faultProfile, hostCount, processesPerHost);
    }
    return summary.failures().isEmpty();
  }

  private void printResult(PrintWriter out, SeedResult result) {
    Throwable failure = result.failure();
    if (failure != null) {
      out.printf(
          "seed %d FAILED %s%n",
          result.seed(), Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
    }
    if (++completedCount % PROGRESS_INTERVAL == 0) {
      out.printf("%,d of %,d seeds done%n", completedCount, seedCount);
    }
    out.flush();
  }
}
