package io.stategrid.cli.http;

import io.stategrid.GridException;
import io.stategrid.PartitionInfo;
import io.stategrid.cli.query.BookQueries;
import io.stategrid.cli.query.BookQueries.Summary;
import io.stategrid.internal.cluster.Assignment;
import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.ReplicaId;
import io.stategrid.internal.cluster.ReplicaSet;
import io.stategrid.internal.node.EmbeddedGrid;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The figures of the live page. All its viewers share one computation each second. */
final class OverviewSource {
  private static final long LIFETIME_NS = 1_000_000_000;
  private static final int MAX_BOOK_COUNT = 10;
  private static final int MAX_HALTED_COUNT = 100;

  /** So many partitions that do not answer cost one read timeout. */
  private static final int MAX_CONCURRENT_SCAN_COUNT = 1024;

  private static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  /** A replica that is being loaded. */
  record Transfer(int partitionId, String source, String target) {}

  /**
   * The components are the JSON fields.
   *
   * @param status null if the survey of the members has failed
   * @param errors why a part is missing
   * @param parents the firm and its desks
   * @param books those nearest their limits
   * @param halted the first of the {@code haltedCount} scopes that have a halt
   */
  record Overview(
      long timeMs,
      @Nullable Object status,
      List<String> errors,
      List<Transfer> transfers,
      List<Summary> parents,
      int bookCount,
      List<Summary> books,
      int haltedCount,
      List<Summary> halted) {}

  private final EmbeddedGrid grid;
  private final BookQueries queries;
  private final ClusterAccess cluster;
  private @Nullable String json;
  private long expiryNs;

  OverviewSource(EmbeddedGrid grid, BookQueries queries, ClusterAccess cluster) {
    this.grid = grid;
    this.queries = queries;
    this.cluster = cluster;
  }

  synchronized String getJson() throws InterruptedException {
    if (json == null || System.nanoTime() - expiryNs > 0) {
      json = MAPPER.writeValueAsString(createOverview());
      expiryNs = System.nanoTime() + LIFETIME_NS;
    }
    return json;
  }

  private Overview createOverview() throws InterruptedException {
    Queue<String> errors = new ConcurrentLinkedQueue<>();
    List<Supplier<List<Summary>>> readers = new ArrayList<>();
    readers.add(queries::summarizeParents);
    for (PartitionInfo partition : grid.getClusterStatus().partitions()) {
      readers.add(() -> queries.summarizeBooks(partition));
    }
    List<Summary> scopes =
        readers.stream()
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_SCAN_COUNT, reader -> tryRead(reader, errors)))
            .flatMap(List::stream)
            .toList();
    List<Summary> books =
        scopes.stream()
            .filter(scope -> scope.kind().equals("book"))
            .sorted(
                Comparator.comparingDouble(book -> -Objects.requireNonNullElse(book.usage(), 0.0)))
            .toList();
    List<Summary> halted = scopes.stream().filter(scope -> !scope.halts().isEmpty()).toList();
    Object status = null;
    try {
      status = cluster.fetchStatus();
    } catch (GridException e) {
      errors.add(e.getMessage());
    }
    return new Overview(
        System.currentTimeMillis(),
        status,
        List.copyOf(errors),
        listTransfers(),
        scopes.stream().filter(scope -> !scope.kind().equals("book")).toList(),
        books.size(),
        books.stream().limit(MAX_BOOK_COUNT).toList(),
        halted.size(),
        halted.stream().limit(MAX_HALTED_COUNT).toList());
  }

  private static List<Summary> tryRead(Supplier<List<Summary>> reader, Queue<String> errors) {
    try {
      return reader.get();
    } catch (GridException | IllegalArgumentException e) {
      errors.add(e.getMessage());
      return List.of();
    }
  }

  private List<Transfer> listTransfers() {
    ClusterState state =
        Objects.requireNonNull(
            grid.callAgent(grid.getNode().getHostCopy().getPrimaries()::getClusterState));
    List<Transfer> transfers = new ArrayList<>();
    for (int partitionId = 0; partitionId < state.assignments().size(); partitionId++) {
      Assignment assignment = state.assignments().get(partitionId);
      ReplicaSet active = assignment.active();
      for (ReplicaId learner : assignment.learners()) {
        String source = active == null ? "" : findHostName(state, active.primary());
        transfers.add(new Transfer(partitionId, source, findHostName(state, learner)));
      }
    }
    return transfers;
  }

  private static String findHostName(ClusterState state, ReplicaId replica) {
    Member member = state.findHolder(replica.nodeId());
    return member == null ? "" : member.hostName();
  }
}
