package io.stategrid.scenario.launcher;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import io.stategrid.cli.RunException;
import io.stategrid.scenario.worker.Command;
import io.stategrid.scenario.worker.Event.Stage;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Synchronizes the launchers of several machines through marker rows in the grid itself.
 *
 * <p>Machine 0 writes the start marker once every machine has loaded its data. Each machine starts
 * a fixed time after it first sees that marker, so wall clocks need not agree. A machine that
 * rejoins takes the start from its own data directory, or else from the wall clock time in the
 * marker.
 */
final class GridSynchronizer implements Launcher.Synchronizer {
  private static final String START_MARKER = "start";
  private static final String FILE_FORMAT = "stategrid-start-time 1";
  private static final long POLL_INTERVAL_NS = 10_000_000;
  private static final long RESOLUTION_LEAD_NS = 200_000_000;
  private static final long START_DELAY_NS = Duration.ofSeconds(2).toNanos();
  private static final long START_TIMEOUT_NS = Duration.ofMinutes(10).toNanos();
  private static final long STAGE_TIMEOUT_NS = Duration.ofSeconds(90).toNanos();

  /** How long a machine keeps its members running for the others to see its last marker. */
  private static final long LINGER_NS = Duration.ofSeconds(1).toNanos();

  /** How long after the scheduled end of a run a machine may still rejoin it. */
  private static final long REJOIN_WINDOW_NS = Duration.ofSeconds(60).toNanos();

  private final MachineLayout layout;
  private final Path startTimeFile;
  private final String runKey;
  private final boolean isRejoinRequested;
  private final @Nullable Long savedStartNs;

  /**
   * Reads the saved start of an unfinished run, if there is one.
   *
   * @param runKey identifies the scenario and the machines
   * @param runDurationNs the time from the start to the end of the last phase or fault
   */
  GridSynchronizer(
      MachineLayout layout,
      Path startTimeFile,
      String runKey,
      long runDurationNs,
      boolean isRejoinRequested) {
    this.layout = layout;
    this.startTimeFile = startTimeFile;
    this.runKey = runKey;
    this.isRejoinRequested = isRejoinRequested;
    Long startNs = readSavedStartNs();
    boolean isCurrent =
        startNs != null
            && (isRejoinRequested
                || System.nanoTime() - startNs < runDurationNs + REJOIN_WINDOW_NS);
    savedStartNs = isCurrent ? startNs : null;
  }

  @Override
  public boolean isRejoining() {
    return isRejoinRequested || savedStartNs != null;
  }

  @Override
  public long getResolutionLeadNs() {
    return RESOLUTION_LEAD_NS;
  }

  @Override
  public @Nullable Long findEarlierStartNs(Launcher launcher) {
    if (savedStartNs != null) {
      return savedStartNs;
    }
    Map<String, Long> markers =
        launcher.exchangeMarkers(new Command.ExchangeMarkers(Map.of(), List.of(START_MARKER)));
    Long startEpochNs = markers == null ? null : markers.get(START_MARKER);
    if (startEpochNs == null && isRejoinRequested) {
      throw new RunException(
          "cannot rejoin: the cluster is unavailable or its run has not started");
    }
    return startEpochNs == null ? null : saveStartNs(startEpochNs - getEpochOffsetNs());
  }

  @Override
  public long agreeOnStartNs(Launcher launcher, long leadNs) {
    if (!waitForMarkers(launcher, Stage.LOADED, _ -> true, START_TIMEOUT_NS)) {
      throw new RunException("some machines did not load their share of the data");
    }
    long waitStartNs = System.nanoTime();
    while (System.nanoTime() - waitStartNs < START_TIMEOUT_NS) {
      long startEpochNs = System.nanoTime() + leadNs + START_DELAY_NS + getEpochOffsetNs();
      Map<String, Long> markers =
          launcher.exchangeMarkers(
              new Command.ExchangeMarkers(
                  layout.machineIndex() == 0 ? Map.of(START_MARKER, startEpochNs) : Map.of(),
                  List.of(START_MARKER)));
      if (markers != null && markers.containsKey(START_MARKER)) {
        return saveStartNs(System.nanoTime() + leadNs + START_DELAY_NS);
      }
      launcher.waitUntil(() -> false, POLL_INTERVAL_NS);
    }
    throw new RunException("machine 0 did not start the run");
  }

  @Override
  public void waitForMachines(Launcher launcher, Stage stage) {
    waitForMarkers(
        launcher,
        stage,
        machine ->
            launcher.getView().upProcesses().stream()
                .anyMatch(process -> process >= 0 && layout.getMachineIndex(process) == machine),
        STAGE_TIMEOUT_NS);
    if (stage == Stage.CHECKED) {
      launcher.waitUntil(() -> false, LINGER_NS);
    }
  }

  /** Writes this machine's marker, and waits for those of the awaited machines. */
  private boolean waitForMarkers(
      Launcher launcher, Stage stage, IntPredicate isAwaited, long timeoutNs) {
    long waitStartNs = System.nanoTime();
    while (System.nanoTime() - waitStartNs < timeoutNs) {
      List<String> names =
          IntStream.range(0, layout.machineCount())
              .filter(isAwaited.or(machine -> machine == layout.machineIndex()))
              .mapToObj(machine -> stage + "-" + machine)
              .toList();
      Map<String, Long> markers =
          launcher.exchangeMarkers(
              new Command.ExchangeMarkers(Map.of(stage + "-" + layout.machineIndex(), 1L), names));
      if (markers == null || markers.size() == names.size()) {
        return markers != null;
      }
      launcher.waitUntil(() -> false, POLL_INTERVAL_NS);
    }
    return false;
  }

  private long saveStartNs(long startNs) {
    List<String> lines = List.of(FILE_FORMAT, runKey, Long.toString(startNs + getEpochOffsetNs()));
    Path directory = startTimeFile.resolveSibling("");
    try {
      Files.write(startTimeFile, lines, CREATE, TRUNCATE_EXISTING, SYNC);
      for (Path parent : List.of(directory, directory.resolveSibling(""))) {
        try (FileChannel channel = FileChannel.open(parent)) {
          channel.force(true);
        }
      }
      return startNs;
    } catch (IOException e) {
      throw new RunException("cannot write " + startTimeFile, e);
    }
  }

  private @Nullable Long readSavedStartNs() {
    try {
      List<String> lines =
          Files.exists(startTimeFile) ? Files.readAllLines(startTimeFile) : List.of();
      return lines.size() == 3 && lines.subList(0, 2).equals(List.of(FILE_FORMAT, runKey))
          ? Long.parseLong(lines.getLast()) - getEpochOffsetNs()
          : null;
    } catch (IOException | NumberFormatException e) {
      throw new RunException("cannot read " + startTimeFile, e);
    }
  }

  /** Returns the wall clock's nanoseconds since 1970 minus {@link System#nanoTime}. */
  private static long getEpochOffsetNs() {
    return Duration.between(Instant.EPOCH, Instant.now()).toNanos() - System.nanoTime();
  }
}
