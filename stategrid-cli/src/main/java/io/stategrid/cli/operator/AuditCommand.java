package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.internal.node.EmbeddedGrid;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.DecisionLog;
import io.stategrid.risk.DecisionLog.Batch;
import io.stategrid.risk.DecisionLog.Cursor;
import io.stategrid.risk.Firm;
import io.stategrid.risk.NameEntry;
import io.stategrid.risk.Registry;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stategrid audit}. */
@Command(
    name = "audit",
    description =
        "Moves the records of orders, limit changes and halts to JSON Lines files, each exactly"
            + " once, until it is stopped. Run one for each cluster.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class AuditCommand extends ClusterCommand {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_BATCH_LENGTH = 2000;
  private static final int MAX_CONCURRENT_CALL_COUNT = 32;

  /** Bounds the memory of the lines that await one sync. */
  private static final int MAX_APPEND_LENGTH = 100_000;

  /** The cluster value with the {@link DecisionArchive#getId} of the cluster's only archive. */
  private static final String ARCHIVE_ID_NAME = "audit.archive";

  /** The cluster value with the random id of the latest process. Copies share an archive's id. */
  private static final String WRITER_ID_NAME = "audit.writer";

  private record Part(long routingKey, Batch batch, List<String> lines) {}

  @Parameters(paramLabel = "DIRECTORY", description = "Is created, or continued.")
  Path directory;

  @Option(
      names = "--once",
      description =
          "Exits once it has caught up; with 1 if records were dropped or are unavailable.")
  boolean isOnce;

  @Option(
      names = "--replace-archive",
      description = "Continues in DIRECTORY, although the cluster has had another archive.")
  boolean isReplacement;

  private final Set<Integer> failedPartitionIds = new ConcurrentSkipListSet<>();
  private final long writerId = new SecureRandom().nextLong();
  private Grid grid;
  private DecisionLog log;
  private DecisionFormat format;
  private DecisionArchive archive;
  private long archivedCount;
  private long droppedCount;

  @Override
  int execute(PrintWriter output) throws IOException, InterruptedException {
    try (ClusterConnection connection = openConnection()) {
      long clusterId = connection.fetchView().clusterId();
      EmbeddedGrid member = connection.startMember(BookLimit.TABLE, NameEntry.TABLE);
      connection.awaitAdmission(member);
      grid = member;
      log = new DecisionLog(grid);
      format = new DecisionFormat(new Registry(grid));
      long registeredId = grid.getClusterValue(ARCHIVE_ID_NAME);
      try (DecisionArchive openArchive = new DecisionArchive(directory, clusterId, registeredId)) {
        archive = openArchive;
        checkRegistration(
            registeredId == archive.getId()
                || grid.compareAndSetClusterValue(
                    ARCHIVE_ID_NAME, isReplacement ? registeredId : 0, archive.getId()));
        checkWriter(
            grid.compareAndSetClusterValue(
                WRITER_ID_NAME, grid.getClusterValue(WRITER_ID_NAME), writerId));
        return archiveRecords(connection, output);
      }
    }
  }

  private void checkRegistration(boolean isRegistered) {
    if (!isRegistered) {
      throw new IllegalArgumentException(
          "the cluster's archive is another directory than %s, and two would each lack records; run 'stategrid audit' there, or pass --replace-archive"
              .formatted(directory));
    }
  }

  private void checkWriter(boolean isLatest) {
    if (!isLatest) {
      throw new IllegalArgumentException(
          "another 'stategrid audit' has started on a copy of %s, and two would each lack records; run only one"
              .formatted(directory));
    }
  }

  private int archiveRecords(ClusterConnection connection, PrintWriter output)
      throws IOException, InterruptedException {
    output.println("Archiving to " + directory);
    while (true) {
      Set<Integer> previousIds = Set.copyOf(failedPartitionIds);
      failedPartitionIds.clear();
      long deadlineNs = System.nanoTime() + POLL_INTERVAL.toNanos();
      List<Long> routingKeys = listRoutingKeys();
      // A busy book may take more rounds, but does not keep the others waiting.
      do {
        routingKeys = archiveRound(routingKeys, output);
      } while (!routingKeys.isEmpty() && (isOnce || System.nanoTime() < deadlineNs));
      if (connection.isClosing()) {
        return EXIT_NEGATIVE; // The process exits with the signal's code.
      }
      if (!previousIds.containsAll(failedPartitionIds)) {
        output.println(
            "The records in partitionIds="
                + failedPartitionIds
                + " are unavailable, and stay there.");
      }
      if (isOnce) {
        output.printf("Archived %d records.%n", archivedCount);
        return droppedCount == 0 && failedPartitionIds.isEmpty() ? 0 : EXIT_NEGATIVE;
      }
      if (grid.getTermination().isDone()) {
        throw new GridException("the command's member has terminated; start it again");
      }
      Thread.sleep(Duration.ofNanos(Math.max(0, deadlineNs - System.nanoTime())));
    }
  }

  private List<Long> listRoutingKeys() {
    Queue<Long> routingKeys = new ConcurrentLinkedQueue<>(List.of(Firm.KEY));
    mapConcurrently(
            grid.getClusterStatus().partitions(),
            partition ->
                callPartition(
                    partition.partitionId(),
                    () -> {
                      grid.scanPartition(partition.partitionId(), BookLimit.TABLE)
                          .forEachRow(BookLimit.TABLE, (book, _) -> routingKeys.add(book));
                      return true;
                    }))
        .forEach(_ -> {});
    return List.copyOf(routingKeys);
  }

  /** Returns the routing keys that have more records. */
  private List<Long> archiveRound(List<Long> routingKeys, PrintWriter output) throws IOException {
    List<Long> unfinishedKeys = new ArrayList<>();
    List<String> lines = new ArrayList<>();
    Map<Long, Cursor> cursors = new HashMap<>();
    Iterator<Part> parts =
        mapConcurrently(
                routingKeys, key -> callPartition(grid.getPartitionId(key), () -> readPart(key)))
            .iterator();
    while (parts.hasNext()) {
      Part part = parts.next();
      Batch batch = part.batch();
      lines.addAll(part.lines());
      // Without a new record, this repeats a deletion that a crash or a failure has prevented.
      if (batch.end().number() > batch.archivedCount() || !part.lines().isEmpty()) {
        cursors.put(part.routingKey(), batch.end());
      }
      if (batch.hasMore()) {
        unfinishedKeys.add(part.routingKey());
      }
      countRecords(part, output);
      if (lines.size() >= MAX_APPEND_LENGTH) {
        moveRecords(lines, cursors);
      }
    }
    moveRecords(lines, cursors);
    return unfinishedKeys;
  }

  private Part readPart(long routingKey) {
    Batch batch = log.readBatch(routingKey, archive.getCursor(routingKey), MAX_BATCH_LENGTH);
    return new Part(routingKey, batch, format.formatBatch(routingKey, batch));
  }

  private void countRecords(Part part, PrintWriter output) {
    Batch batch = part.batch();
    long missingCount = batch.end().number() - batch.firstNumber() - batch.decisions().size();
    archivedCount += batch.decisions().size();
    if (missingCount > 0) {
      droppedCount += missingCount;
      output.printf(
          "Gap: routingKey=%d had dropped %d records, or another archive has them.%n",
          part.routingKey(), missingCount);
    }
  }

  /** Deletes records from the grid only after the sync of their lines. Empties its arguments. */
  private void moveRecords(List<String> lines, Map<Long, Cursor> cursors) throws IOException {
    checkRegistration(grid.getClusterValue(ARCHIVE_ID_NAME) == archive.getId());
    checkWriter(grid.getClusterValue(WRITER_ID_NAME) == writerId);
    if (!lines.isEmpty()) {
      archive.appendLines(lines, cursors);
    }
    mapConcurrently(
            cursors.entrySet(),
            entry ->
                callPartition(
                    grid.getPartitionId(entry.getKey()),
                    () -> {
                      log.deleteArchived(entry.getKey(), entry.getValue());
                      return true;
                    }))
        .forEach(_ -> {});
    lines.clear();
    cursors.clear();
  }

  /** After one failure, the partition's other calls wait for the next round. */
  private <T> Optional<T> callPartition(int partitionId, Supplier<T> call) {
    try {
      return failedPartitionIds.contains(partitionId) ? Optional.empty() : Optional.of(call.get());
    } catch (GridException _) {
      failedPartitionIds.add(partitionId);
      return Optional.empty();
    }
  }

  private static <T, R> Stream<R> mapConcurrently(
      Collection<T> items, Function<T, Optional<R>> mapper) {
    return items.stream()
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_CALL_COUNT, mapper))
        .flatMap(Optional::stream);
  }
}
