package io.stategrid.testkit.simulation;

import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.UpdateResult;
import io.stategrid.internal.node.Node;
import io.stategrid.internal.runtime.RecordUpdate;
import java.util.concurrent.CompletableFuture;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The application of one start of a simulated process. Its methods behave like those of {@link
 * io.stategrid.Grid}, except that one that blocks runs the simulation until it can return. Wait for
 * a future with {@link SimulatedCluster#awaitResult}, never with {@code join}.
 */
public final class SimulatedClient {
  /** The capacity of a simulated node's submission queue, beyond which a submission would block. */
  public static final int MAX_IN_FLIGHT = 256;

  private final class Update<R> extends RecordUpdate<R> {
    final CompletableFuture<UpdateResult<R>> future = new CompletableFuture<>();

    Update(@Nullable Schema<R> resultSchema) {
      super(resultSchema);
    }

    @Override
    protected void onDelivery() {
      inFlightCount--;
      future.complete(createResult());
    }
  }

  private final SimulatedCluster cluster;
  private final Node node;
  private int inFlightCount;

  SimulatedClient(SimulatedCluster cluster, Node node) {
    this.cluster = cluster;
    this.node = node;
  }

  public <A, R> UpdateResult<R> update(Processor<A, R> processor, long routingKey, A arguments) {
    return cluster.awaitResult(updateAsync(processor, routingKey, arguments));
  }

  public <A, R> CompletableFuture<UpdateResult<R>> updateAsync(
      Processor<A, R> processor, long routingKey, A arguments) {
    Update<R> update = new Update<>(processor.getResultSchema());
    update.setCall(processor, routingKey, arguments);
    return submitCall(update);
  }

  /** Writes {@code row}, or deletes it if it does not exist. */
  public UpdateResult<Void> write(long routingKey, Row<?> row) {
    node.getUpdateAgent().requireDeclared(row);
    Update<Void> update = new Update<>(null);
    update.setWrite(routingKey, row, 0, new UnsafeBuffer());
    return cluster.awaitResult(submitCall(update));
  }

  /** Reads the local copy, and returns STALE if it cannot prove its freshness. */
  public ReadStatus tryRead(long routingKey, Row<?>... rows) {
    return node.tryRead(routingKey, rows);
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

  private <R> CompletableFuture<UpdateResult<R>> submitCall(Update<R> update) {
    if (inFlightCount == MAX_IN_FLIGHT
        || !node.getUpdateAgent().getSubmissionQueue().offer(update)) {
      throw new IllegalStateException(
          "MAX_IN_FLIGHT=" + MAX_IN_FLIGHT + " updates are in flight; run the cluster first");
    }
    inFlightCount++;
    return update.future;
  }
}
