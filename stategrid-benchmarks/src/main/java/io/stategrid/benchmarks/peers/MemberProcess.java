package io.stategrid.benchmarks.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.benchmarks.peers.member.MemberServer;
import io.stategrid.benchmarks.peers.member.MemberServer.Request;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A member JVM that this process has started. It handles one request at a time. */
final class MemberProcess {
  private static final long REPLY_TIMEOUT_SECONDS = 180;
  private static final long EXIT_TIMEOUT_SECONDS = 10;

  private final Process process;
  private final Path logFile;

  /** Starts a JVM whose working directory is that of {@code logFile}. */
  MemberProcess(List<String> jvmOptions, Path logFile) throws IOException {
    this.logFile = logFile;
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), MemberServer.class.getName()));
    process =
        new ProcessBuilder(command)
            .directory(logFile.resolveSibling(".").toFile())
            .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
  }

  <R extends Serializable> CompletableFuture<R> sendRequest(Request<R> request) {
    return sendRequest(request, Duration.ZERO);
  }

  /** Sends a request that takes {@code expectedDuration}, which extends its timeout. */
  <R extends Serializable> CompletableFuture<R> sendRequest(
      Request<R> request, Duration expectedDuration) {
    return CompletableFuture.supplyAsync(
            () -> exchangeMessages(request), task -> Thread.ofPlatform().daemon().start(task))
        .orTimeout(REPLY_TIMEOUT_SECONDS + expectedDuration.toSeconds(), TimeUnit.SECONDS);
  }

  /** Returns the resident anonymous memory, which excludes mapped files and ring buffers. */
  long readAnonymousBytes() throws IOException {
    for (String line : Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"))) {
      if (line.startsWith("RssAnon:")) {
        return 1024 * Long.parseLong(line.replaceAll("\\D", ""));
      }
    }
    throw new IOException("the status of pid=" + process.pid() + " has no RssAnon line");
  }

  Duration getCpuTime() {
    return process.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  /** Sends SIGKILL, and waits for the exit. */
  void killProcess() {
    process.destroyForcibly().onExit().join();
  }

  /** Sends SIGTERM, which runs the shutdown hooks, and SIGKILL after a timeout. */
  CompletableFuture<Void> stopProcess() {
    process.toHandle().destroy();
    return process
        .onExit()
        .completeOnTimeout(process, EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .thenRunAsync(this::killProcess);
  }

  @SuppressWarnings("unchecked") // The member replies with the result of the request.
  private <R extends Serializable> R exchangeMessages(Request<R> request) {
    try {
      process.outputWriter(UTF_8).append(MemberServer.encodeMessage(request)).append('\n').flush();
      BufferedReader output = process.inputReader(UTF_8);
      for (String line; (line = output.readLine()) != null; ) {
        if (line.startsWith(MemberServer.REPLY_PREFIX)) {
          return (R) MemberServer.decodeMessage(line.substring(MemberServer.REPLY_PREFIX.length()));
        }
        Files.writeString(logFile, line + "\n", StandardOpenOption.APPEND);
      }
      throw new IOException("end of output");
    } catch (IOException exception) {
      throw new UncheckedIOException("a member has exited; see " + logFile, exception);
    }
  }
}
