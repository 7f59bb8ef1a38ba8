package io.stategrid.testkit.simulation;

import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.UpdateResult;
import io.stategrid.internal.node.FutureUpdates;
import io.stategrid.internal.node.Node;
import java.util.concurrent.CompletableFuture;

/**
 * The application of one start of a simulated process. Its methods behave like those of {@link
 * io.stategrid.Grid}, except that one that blocks runs the simulation until it can return. Wait for
 * a future with {@link SimulatedCluster#awaitResult}, never with {@code join}.
 */
public final class SimulatedClient {
  /** The capacity of a simulated node's submission queue, beyond which a submission would block. */
  public static final int MAX_IN_FLIGHT = 256;

  private final SimulatedCluster cluster;
  private final Node node;
  private final FutureUpdates updates;
  private int inFlightCount;

  SimulatedClient(SimulatedCluster cluster, Node node) {
    this.cluster = cluster;
    this.node = node;
    this.updates = new FutureUpdates(node.getUpdateAgent());
  }

  public <A, R> UpdateResult<R> update(Processor<A, R> processor, long routingKey, A arguments) {
    return cluster.awaitResult(updateAsync(processor, routingKey, arguments));
  }

  public <A, R> CompletableFuture<UpdateResult<R>> updateAsync(
      Processor<A, R> processor, long routingKey, A arguments) {
    return submitCall(updates.createCall(processor, routingKey, arguments));
  }

  /** Writes {@code row}, or deletes it if it does not exist. */
  public UpdateResult<Void> write(long routingKey, Row<?> row) {
    return cluster.awaitResult(writeAsync(routingKey, row));
  }

  public CompletableFuture<UpdateResult<Void>> writeAsync(long routingKey, Row<?> row) {
    return submitCall(updates.createWrite(routingKey, row));
  }

  /** Reads the local copy, and returns STALE if it cannot prove its freshness. */
  public ReadStatus tryRead(long routingKey, Row<?>... rows) {
    return node.getLocalReads().tryRead(routingKey, rows);
  }

  public ReadStatus read(long routingKey, Row<?>... rows) {
    return cluster.awaitResult(readAsync(routingKey, rows));
  }

  public CompletableFuture<ReadStatus> readAsync(long routingKey, Row<?>... rows) {
    ReadStatus status = tryRead(routingKey, rows);
    return status == ReadStatus.STALE
        ? node.forwardRead(routingKey, rows)
        : CompletableFuture.completedFuture(status);
  }

  public int getPartitionId(long routingKey) {
    return node.getPartitionId(routingKey);
  }

  private <R> CompletableFuture<UpdateResult<R>> submitCall(FutureUpdates.Update<R> update) {
    CompletableFuture<FutureUpdates.Update<R>> answer = new CompletableFuture<>();
    FutureUpdates.Delivery delivery =
        new FutureUpdates.Delivery(_ -> inFlightCount--, Runnable::run);
    if (inFlightCount == MAX_IN_FLIGHT
        || !update.trySubmit(delivery, () -> answer.complete(update))) {
      throw new IllegalStateException(
          "MAX_IN_FLIGHT=" + MAX_IN_FLIGHT + " updates are in flight; run the cluster first");
    }
    inFlightCount++;
    return answer.thenApply(FutureUpdates.Update::createResult);
  }
}
