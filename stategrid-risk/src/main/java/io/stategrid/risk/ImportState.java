package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.Table;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The progress of a named import of positions, for which applications wait before they trade. The
 * row key is the name, such as the business date. Rows with long keys record which files have
 * completed a name.
 *
 * @param complete whether every value of the file was in the grid at the end of the import
 * @param positionCount the number of positions in the file
 * @param fileDigest identifies the file, once no stored value was found to differ from it; else 0
 * @param positionDigest identifies the positions of the file of the last claim
 * @param limitDigest identifies that file's limits
 * @param runId the run that last claimed the name, and that alone can complete it
 * @param loadStartTimeMs the partition's time when {@code fileDigest} was set
 * @param cutoffMs the file's stated cutoff, or 0
 * @param startTimeMs the wall time of the file's first run; 0 in a row of release 0.4 or earlier
 * @param lossEpoch the cluster's loss epoch at the last write
 */
public record ImportState(
    boolean complete,
    long positionCount,
    long fileDigest,
    long positionDigest,
    long limitDigest,
    long runId,
    long loadStartTimeMs,
    long cutoffMs,
    long startTimeMs,
    long lossEpoch) {
  public static final Table<ImportState> TABLE = Table.of("risk.imports", ImportState.class);

  /** The routing key of every row. */
  public static final long ROUTING_KEY = 0;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** Creates a state as release 0.4 stored it. */
  public ImportState(
      boolean complete,
      long positionCount,
      long fileDigest,
      long positionDigest,
      long limitDigest,
      long runId,
      long loadStartTimeMs) {
    this(
        complete,
        positionCount,
        fileDigest,
        positionDigest,
        limitDigest,
        runId,
        loadStartTimeMs,
        0,
        0,
        0);
  }

  /** Creates a state that no run has claimed. */
  public ImportState(boolean complete, long positionCount, long fileDigest) {
    this(complete, positionCount, fileDigest, 0, 0, 0, 0);
  }

  /**
   * Returns whether a file with {@code positionCount} positions has completed {@code name} in
   * release 1d28820, and d4eddfc or 4c25034 has claimed the name since. That claim moved the
   * completion to a key that depends on the whole file, so only a scan finds it. So it is with the
   * completion by a file without positions in any later release, whose key depends on its books.
   * {@code grid} must copy {@link #TABLE}.
   */
  public static boolean hasMigratedCompletion(Grid grid, String name, long positionCount) {
    AtomicBoolean isFound = new AtomicBoolean();
    grid.scan(ROUTING_KEY, TABLE)
        .forEachRow(
            TABLE,
            (_, row) -> {
              ImportState state = row.get();
              long digest = state.positionDigest == 0 ? state.fileDigest : state.positionDigest;
              if (!row.hasStringKey()
                  && (state.positionDigest == 0 || positionCount == 0)
                  && state.positionCount == positionCount
                  && row.getLongKey() == ImportProcessor.computeCompletionKey(name, digest)) {
                isFound.set(true);
              }
            });
    return isFound.get();
  }

  /** Waits until the import {@code name} is complete; returns false after {@code timeout}. */
  public static boolean awaitCompletion(Grid grid, String name, Duration timeout)
      throws InterruptedException {
    long startNs = System.nanoTime();
    while (true) {
      ImportState state = grid.get(TABLE, ROUTING_KEY, name).value();
      if (state != null && state.complete()) {
        return true;
      }
      if (Duration.ofNanos(System.nanoTime() - startNs).compareTo(timeout) >= 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
