package io.stategrid.acceptance.harness;

import io.stategrid.acceptance.history.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/** A run with default settings and a secret, in which an operator makes {@code mistakes}. */
public record OperatorRun(RunPlan plan, List<OperatorMistake> mistakes) {
  /** Draws the cluster's shape from {@code seed}. Without {@code mistakes}, each is made once. */
  static OperatorRun drawRun(long seed, List<OperatorMistake> mistakes) {
    SplittableRandom random = new SplittableRandom(seed);
    List<OperatorMistake> allMistakes = new ArrayList<>(List.of(OperatorMistake.values()));
    Collections.shuffle(allMistakes, new Random(random.nextLong()));
    return createRun(
        seed, random.nextInt(3, 6), random.nextInt(3), mistakes.isEmpty() ? allMistakes : mistakes);
  }

  /** The parameters are those of {@link RunPlan}. */
  public static OperatorRun createRun(
      long seed, int hostCount, int extraProcessCount, List<OperatorMistake> mistakes) {
    List<String> settings = List.of("cluster_secret=" + OperatorCommands.CLUSTER_SECRET);
    return new OperatorRun(
        new RunPlan(
            seed, hostCount, extraProcessCount, Duration.ofMillis(12), 4, settings, List.of()),
        mistakes);
  }

  /**
   * Makes the mistakes under load, and returns the events of the cluster's clients.
   *
   * @throws TimeoutException if the cluster does not recover from a mistake
   */
  public List<Event> recordHistory(Path outputDirectory)
      throws IOException, InterruptedException, TimeoutException {
    LoopbackAddresses addresses =
        new LoopbackAddresses(IntStream.range(0, plan.getProcessCount()).boxed().toList());
    try (ProcessCluster cluster =
        new ProcessCluster(
            plan, outputDirectory, outputDirectory.resolve("disks"), 1, addresses::getSettings)) {
      OperatorCommands commands = new OperatorCommands(cluster, addresses);
      MistakeDriver driver = new MistakeDriver(plan, commands, outputDirectory);
      cluster.startProcesses();
      commands.runInit(0);
      cluster.awaitHealth();
      for (OperatorMistake mistake : mistakes) {
        driver.makeMistake(mistake);
        cluster.startProcesses();
        cluster.awaitHealth();
      }
      return cluster.finishHistory();
    }
  }
}
