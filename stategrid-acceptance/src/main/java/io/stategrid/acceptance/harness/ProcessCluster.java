package io.stategrid.acceptance.harness;

import io.stategrid.acceptance.client.Client.Command;
import io.stategrid.acceptance.client.SharedStatus;
import io.stategrid.acceptance.history.Event;
import io.stategrid.acceptance.history.HistoryFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The client processes of a run, addressed by index, with their directories. */
final class ProcessCluster implements AutoCloseable {
  /** The cluster needs seconds; only one that never recovers reaches this. */
  static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

  private static final long MIN_SHARED_MEMORY_BYTES = 1L << 30;

  private final RunPlan plan;
  private final Path outputDirectory;
  private final Path diskRoot;
  private final Path sharedMemoryRoot;
  private final IntFunction<List<String>> networkSettings;
  private final SharedStatus status;
  private final Map<Integer, ClientProcess> running = new ConcurrentSkipListMap<>();
  private final List<Event> markers = new ArrayList<>();
  private final Thread shutdownHook = new Thread(this::releaseResources);
  private int nextClientId;

  /** {@code networkSettings} are by process index, and override the plan's. */
  ProcessCluster(
      RunPlan plan,
      Path outputDirectory,
      Path diskRoot,
      int firstClientId,
      IntFunction<List<String>> networkSettings)
      throws IOException {
    this.networkSettings = networkSettings;
    nextClientId = firstClientId;
    this.plan = plan;
    this.outputDirectory = outputDirectory;
    this.diskRoot = diskRoot;
    Path tmpfs = Path.of("/dev/shm");
    boolean hasSpace = tmpfs.toFile().getUsableSpace() > MIN_SHARED_MEMORY_BYTES;
    UUID runId =
        UUID.nameUUIDFromBytes(outputDirectory.toString().getBytes(StandardCharsets.UTF_8));
    sharedMemoryRoot = (hasSpace ? tmpfs : outputDirectory).resolve("acceptance-" + runId);
    Directories.deleteDirectory(sharedMemoryRoot); // A start after a power loss finds no ring.
    status = new SharedStatus(outputDirectory);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  List<Integer> getAllIndexes() {
    return IntStream.range(0, plan.getProcessCount()).boxed().toList();
  }

  List<Integer> getRunningIndexes() {
    return List.copyOf(running.keySet());
  }

  /** Returns the plan's processes on the host of process {@code index}. */
  List<Integer> getHostProcesses(int index) {
    return getAllIndexes().stream()
        .filter(other -> plan.getHostIndex(other) == plan.getHostIndex(index))
        .toList();
  }

  Path getDataDirectory(int index) {
    return diskRoot.resolve(Integer.toString(index));
  }

  Path getSharedMemoryDirectory(int index) {
    return sharedMemoryRoot.resolve(Integer.toString(plan.getHostIndex(index)));
  }

  /** Starts every process that is not running. */
  void startProcesses() throws IOException {
    startProcesses(getAllIndexes());
  }

  /** The same for {@code indexes}, which may include additional processes beyond the plan's. */
  void startProcesses(List<Integer> indexes) throws IOException {
    Files.createDirectories(diskRoot);
    for (int index : indexes) {
      if (!running.containsKey(index)) {
        Files.createDirectories(getSharedMemoryDirectory(index));
        int clientId = nextClientId++;
        running.put(
            index,
            new ClientProcess(
                outputDirectory, clientId, plan.compilerLevel(), getArguments(index, clientId)));
        AcceptanceRun.printProgress("  process " + index + " starts as client " + clientId);
      }
    }
  }

  /** Has the first process create the cluster, and does not wait for it. */
  void createCluster() throws IOException {
    getProcess(0).sendCommand(Command.INIT);
  }

  void killProcesses(List<Integer> indexes) throws InterruptedException, TimeoutException {
    indexes.forEach(index -> getProcess(index).killProcess());
    awaitExit(indexes);
  }

  void closeProcesses(List<Integer> indexes)
      throws IOException, InterruptedException, TimeoutException {
    for (int index : indexes) {
      getProcess(index).sendCommand(Command.CLOSE);
    }
    awaitExit(indexes);
  }

  void sendSignal(List<Integer> indexes, String name) throws IOException, InterruptedException {
    for (int index : indexes) {
      getProcess(index).sendSignal(name);
    }
  }

  void pauseProcesses(List<Integer> indexes, int durationMs)
      throws IOException, InterruptedException {
    sendSignal(indexes, "STOP");
    Thread.sleep(durationMs);
    sendSignal(indexes, "CONT");
  }

  /** Has every process start an overload, and does not wait for its end. */
  void startOverload() throws IOException {
    for (ClientProcess process : running.values()) {
      process.sendCommand(Command.OVERLOAD);
    }
  }

  private void runCommand(List<Integer> indexes, Command command)
      throws IOException, InterruptedException, TimeoutException {
    AcceptanceRun.printProgress("  command " + command);
    for (int index : indexes) {
      getProcess(index).sendCommand(command);
    }
    waitUntil(
        "the end of command=" + command,
        RECOVERY_TIMEOUT,
        () -> indexes.stream().allMatch(index -> getProcess(index).hasCompleted(command)));
  }

  /** Notes that the processes have been cut off from all other hosts since {@code startNs}. */
  void addIsolation(List<Integer> indexes, long startNs) {
    for (int index : indexes) {
      int clientId = getProcess(index).getClientId();
      markers.add(Event.createMarker(Event.Kind.ISOLATED, clientId, startNs, System.nanoTime()));
    }
  }

  /** Notes that an operator is about to stop the running members. */
  void addClosingMarkers() {
    long nowNs = System.nanoTime();
    for (ClientProcess process : running.values()) {
      markers.add(Event.createMarker(Event.Kind.CLOSING, process.getClientId(), nowNs, nowNs));
    }
  }

  /** Waits until all running processes see each other, and every partition with all its backups. */
  void awaitHealth() throws InterruptedException, TimeoutException {
    awaitHealth(running.size());
  }

  /** The same for a cluster of {@code memberCount} members, of which some run elsewhere. */
  void awaitHealth(int memberCount) throws InterruptedException, TimeoutException {
    awaitHealth(memberCount, RECOVERY_TIMEOUT);
  }

  /** Returns whether that happens within {@code timeout}. */
  boolean tryAwaitHealth(int memberCount, Duration timeout) throws InterruptedException {
    try {
      awaitHealth(memberCount, timeout);
      return true;
    } catch (TimeoutException _) {
      return false;
    }
  }

  private void awaitHealth(int memberCount, Duration timeout)
      throws InterruptedException, TimeoutException {
    long sinceNs = System.nanoTime();
    waitUntil(
        "a fully replicated cluster",
        timeout,
        () ->
            running.values().stream()
                .allMatch(client -> status.isHealthy(client.getClientId(), sinceNs, memberCount)));
  }

  /** Ends the load, records the final order, and has every process read every key. */
  void runAudit() throws IOException, InterruptedException, TimeoutException {
    AcceptanceRun.printProgress("the final audit");
    runCommand(getAllIndexes(), Command.DRAIN);
    runCommand(List.of(0), Command.AUDIT);
    runCommand(getAllIndexes(), Command.READ_ALL);
  }

  /** Runs the audit, kills the processes, and returns the events of all clients. */
  List<Event> finishHistory() throws IOException, InterruptedException, TimeoutException {
    runAudit();
    killProcesses(getAllIndexes());
    return readEvents(1);
  }

  /** Returns the events of the clients from {@code firstClientId} on. */
  List<Event> readEvents(int firstClientId) throws IOException {
    List<Event> events = new ArrayList<>(markers);
    for (int clientId = firstClientId; clientId < nextClientId; clientId++) {
      Path file = outputDirectory.resolve(clientId + ".history");
      if (Files.exists(file)) {
        events.addAll(new HistoryFile(file).readEvents());
      }
    }
    return events;
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    releaseResources();
  }

  private void releaseResources() {
    running.values().forEach(ClientProcess::killProcess);
    try {
      awaitExit(List.copyOf(running.keySet()));
      Directories.deleteDirectory(sharedMemoryRoot);
    } catch (IOException | InterruptedException | TimeoutException exception) {
      throw new IllegalStateException("could not delete directory=" + sharedMemoryRoot, exception);
    }
  }

  private ClientProcess getProcess(int index) {
    return Objects.requireNonNull(running.get(index));
  }

  private List<String> getArguments(int index, int clientId) {
    List<String> arguments = new ArrayList<>();
    arguments.add(Long.toString(plan.seed() * 1_000_003 + clientId));
    arguments.add(Long.toString(plan.callInterval().toNanos()));
    arguments.addAll(plan.getSettings(index));
    arguments.add("data_directory=" + getDataDirectory(index));
    arguments.add("shared_memory_directory=" + getSharedMemoryDirectory(index));
    arguments.addAll(networkSettings.apply(index));
    return arguments;
  }

  /** Waits until all processes have exited, and requires {@code expectedError} in each log. */
  void awaitRefusal(String expectedError)
      throws IOException, InterruptedException, TimeoutException {
    List<ClientProcess> processes = List.copyOf(running.values());
    awaitExit(getRunningIndexes());
    for (ClientProcess process : processes) {
      String log = process.readLog();
      if (!log.contains(expectedError)) {
        throw new IllegalStateException("expectedError=" + expectedError + " is not in: " + log);
      }
    }
  }

  void awaitExit(List<Integer> indexes) throws InterruptedException, TimeoutException {
    waitUntil(
        "the exit of processes " + indexes,
        RECOVERY_TIMEOUT,
        () -> indexes.stream().noneMatch(index -> getProcess(index).isAlive()));
    indexes.forEach(running::remove);
  }

  static void waitUntil(String description, Duration timeout, BooleanSupplier condition)
      throws InterruptedException, TimeoutException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadlineNs) {
        throw new TimeoutException("waited " + timeout + " for " + description);
      }
      Thread.sleep(10);
    }
  }
}
