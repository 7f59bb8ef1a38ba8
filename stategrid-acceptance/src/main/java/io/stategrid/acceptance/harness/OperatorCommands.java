package io.stategrid.acceptance.harness;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs {@code stategrid} commands against one cluster, each in a JVM of its own. */
record OperatorCommands(ProcessCluster cluster, LoopbackAddresses addresses) {
  static final String CLUSTER_SECRET = "operator-test-on-loopback";

  private static final Pattern CONFIRMATION_CODE = Pattern.compile("--confirm (\\w+)");
  private static final Pattern HOSTS_TO_FENCE = Pattern.compile("--fenced (\\S+)");

  /** A command has ended otherwise than the manual says. */
  static final class UnexpectedResultException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnexpectedResultException(String message) {
      super(message);
    }
  }

  private record Result(int exitCode, String output) {}

  void runInit(int expectedExitCode) throws IOException, InterruptedException {
    requireExitCode(runCommand("init"), expectedExitCode);
  }

  void stopCluster() throws IOException, InterruptedException, TimeoutException {
    cluster.addClosingMarkers();
    requireExitCode(runCommand("stop"), 0);
    cluster.awaitExit(cluster.getRunningIndexes());
  }

  /** Waits until every started process has bound its port. */
  void awaitStart() throws InterruptedException, TimeoutException {
    ProcessCluster.waitUntil(
        "the start of processes " + cluster.getRunningIndexes(),
        ProcessCluster.RECOVERY_TIMEOUT,
        () -> cluster.getRunningIndexes().stream().allMatch(addresses::isListening));
  }

  /** Confirms every loss that {@code accept-loss} describes, until all partitions are available. */
  void acceptLoss() throws IOException, InterruptedException, TimeoutException {
    awaitStart();
    long deadlineNs = System.nanoTime() + ProcessCluster.RECOVERY_TIMEOUT.toNanos();
    Result result = runCommand("accept-loss");
    while (result.exitCode() != 0 && System.nanoTime() < deadlineNs) {
      Matcher code = CONFIRMATION_CODE.matcher(result.output());
      result =
          code.find() ? confirmLoss(code.group(1), result.output()) : runCommand("accept-loss");
    }
    requireExitCode(result, 0);
  }

  /** A confirmation must succeed, unless the loss has changed and needs another code. */
  private Result confirmLoss(String code, String description)
      throws IOException, InterruptedException {
    Matcher hosts = HOSTS_TO_FENCE.matcher(description);
    Result result =
        hosts.find()
            ? runCommand("accept-loss", "--confirm", code, "--fenced", hosts.group(1))
            : runCommand("accept-loss", "--confirm", code);
    if (!CONFIRMATION_CODE.matcher(result.output()).find()) {
      requireExitCode(result, 0);
    }
    return result;
  }

  private Result runCommand(String... arguments) throws IOException, InterruptedException {
    List<String> command = ClientProcess.createJavaCommand(4);
    command.add("io.stategrid.cli.Main");
    command.addAll(List.of(arguments));
    command.addAll(List.of("--set", addresses.getSeedSetting()));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().remove("STATEGRID_SETTINGS");
    builder.environment().put("STATEGRID_CLUSTER_SECRET", CLUSTER_SECRET);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    Result result = new Result(process.waitFor(), output);
    AcceptanceRun.printProgress(
        "  stategrid %s exits with %d%n%s"
            .formatted(String.join(" ", arguments), result.exitCode(), output.indent(17))
            .stripTrailing());
    return result;
  }

  private static void requireExitCode(Result result, int expectedExitCode) {
    if (result.exitCode() != expectedExitCode) {
      throw new UnexpectedResultException(
          "expected exitCode=" + expectedExitCode + ", but got " + result);
    }
  }
}
