package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.risk.AllowanceProcessors.Action;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Gatherers;

/**
 * Lists, revokes and releases the allowances of any process. Thread-safe. Each call is safe to
 * repeat, and throws a {@link GridException} if the grid did not answer.
 */
public final class AllowanceControls {
  /** The cluster value whose every change asks the holders to close their allowances. */
  static final String CLOSE_REQUEST_NAME = "risk.allowance_close_request";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** A holder that has freed nothing for this long is taken to be dead. */
  private static final Duration HOLDER_TIMEOUT = Duration.ofSeconds(3);

  private final Grid grid;

  public AllowanceControls(Grid grid) {
    this.grid = grid;
  }

  /** Returns the book's allowances by id. The member must copy {@link Allowance#TABLE}. */
  public SortedMap<Long, Allowance> listAllowances(long book) {
    SortedMap<Long, Allowance> allowances = new TreeMap<>();
    grid.scan(book, Allowance.TABLE)
        .forEachRow(Allowance.TABLE, (_, row) -> allowances.put(row.getLongKey(), row.get()));
    return allowances;
  }

  /**
   * Makes every live holder close its allowances and open none for a minute, as before a stop of
   * the cluster. It waits until none is left in the available partitions, or none has ended for 3
   * s. The member must copy {@link Allowance#TABLE}.
   *
   * @return the names of the holders whose allowances stay held
   */
  public SortedSet<String> closeLiveAllowances() throws InterruptedException {
    long requestNumber = grid.getClusterValue(CLOSE_REQUEST_NAME);
    grid.compareAndSetClusterValue(CLOSE_REQUEST_NAME, requestNumber, requestNumber + 1);
    Set<Integer> missedIds = new HashSet<>();
    int leastCount = Integer.MAX_VALUE;
    for (long progressNs = 0; ; Thread.sleep(POLL_INTERVAL)) {
      Queue<String> holders = new ConcurrentLinkedQueue<>();
      missedIds.addAll(
          PartitionSweep.forEachPartition(
              grid,
              partitionId -> !missedIds.contains(partitionId),
              partitionId ->
                  grid.scanPartition(partitionId, Allowance.TABLE)
                      .forEachRow(Allowance.TABLE, (_, row) -> holders.add(row.get().holder()))));
      if (holders.size() < leastCount) {
        leastCount = holders.size();
        progressNs = System.nanoTime();
      }
      if (holders.isEmpty() || System.nanoTime() - progressNs > HOLDER_TIMEOUT.toNanos()) {
        return new TreeSet<>(holders);
      }
    }
  }

  /**
   * Stops the use of an allowance, for every check that starts {@code max_staleness} later. That
   * frees nothing until its holder has reported its last orders. Returns false for an unknown id.
   */
  public boolean revokeAllowance(long book, long id) {
    return applyCommand(book, id, Action.REVOKE, List.of());
  }

  /**
   * Frees the revoked allowance of a dead holder. Returns false for an unknown id.
   *
   * <p>The holder's venue session must have ended, and the book must have all its fills. If the
   * holder has the name of a source, that source must have applied a statement since the
   * revocation, which reserves its working orders. Otherwise pass them.
   *
   * @param workingOrders the venue's list of the holder's orders, with their remaining quantities
   * @throws IllegalArgumentException if it is not revoked, or awaits that statement
   */
  public boolean releaseAllowance(long book, long id, List<OrderArguments> workingOrders) {
    if (workingOrders.stream().anyMatch(order -> order.quantity() == 0)) {
      throw new IllegalArgumentException("a working order must not have quantity=0");
    }
    workingOrders.forEach(OrderArguments::checkScale);
    workingOrders.stream()
        .map(OrderRecord::new)
        .gather(Gatherers.windowFixed(OrderRecord.MAX_BATCH_SIZE))
        .forEach(records -> applyCommand(book, id, Action.ADD_ORDERS, records));
    return applyCommand(book, id, Action.RELEASE, List.of());
  }

  /**
   * Works as the other form, for a caller that has no list of the venue's orders.
   *
   * @throws IllegalArgumentException also if it holds an amount, and its holder is no source
   */
  public boolean releaseAllowance(long book, long id) {
    return applyCommand(book, id, Action.RELEASE_WITHOUT_ORDERS, List.of());
  }

  private boolean applyCommand(long book, long id, Action action, List<OrderRecord> records) {
    AllowanceProcessors.Command command =
        new AllowanceProcessors.Command(action, id, OrderRecord.encodeRecords(records));
    RiskStatus status =
        GridCalls.callProcessor(grid, AllowanceProcessors.COMMAND, RiskScope.ofBook(book), command)
            .status();
    return switch (status) {
      case ORDER_WORKING ->
          throw new IllegalArgumentException("allowance=" + id + " must be revoked first");
      case STALE_STATEMENT ->
          throw new IllegalArgumentException(
              "allowance=" + id + " needs a statement of its source that follows its revocation");
      case ALLOWANCE_UNCONFIRMED ->
          throw new IllegalArgumentException(
              "allowance="
                  + id
                  + " may cover unrecorded orders, and its holder is no source; state the venue's"
                  + " working orders");
      default -> status == RiskStatus.APPLIED;
    };
  }
}
