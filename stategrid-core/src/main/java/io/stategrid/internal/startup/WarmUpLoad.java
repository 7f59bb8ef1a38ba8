package io.stategrid.internal.startup;

import static io.stategrid.internal.startup.WarmUpModel.EXECUTIONS;
import static io.stategrid.internal.startup.WarmUpModel.ID;
import static io.stategrid.internal.startup.WarmUpModel.KEY;
import static io.stategrid.internal.startup.WarmUpModel.ORDERS;
import static io.stategrid.internal.startup.WarmUpModel.POSITIONS;
import static io.stategrid.internal.startup.WarmUpModel.PROCESSORS;
import static io.stategrid.internal.startup.WarmUpModel.QUANTITY;
import static io.stategrid.internal.startup.WarmUpModel.TOTALS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.stategrid.Completion;
import io.stategrid.CompletionHandler;
import io.stategrid.Grid;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.UpdateResult;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.internal.startup.WarmUpModel.Amounts;
import io.stategrid.internal.startup.WarmUpModel.Order;
import io.stategrid.internal.startup.WarmUpModel.Side;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Calls every hot method of the API on the members of a {@link WarmUpCluster}. Most steps are
 * small, so that the code for each packet and each duty cycle becomes hot. A few are bursts, so
 * that the compiled code includes the branches for full packets and windows. For one thread.
 */
final class WarmUpLoad {
  private static final int STEP_COUNT = 2500;

  /** Later steps only keep the methods queued: the JVM drops one that has not run for 50 ms. */
  private static final long TAIL_INTERVAL_NS = 5_000_000;

  private static final int MAX_IN_FLIGHT = 2048;
  private static final int ROUTING_KEY_COUNT = 64;
  private static final String EXECUTION_ID = "execution";
  private static final int KEY_COUNT = 256;
  private static final int READS_PER_STEP = 16;

  /** A burst makes copies stale. A table without copies takes most of the same path. */
  private static final int FORWARDED_READS_PER_STEP = 4;

  private static final long POLL_TIMEOUT_NS = 100_000;

  private final List<? extends Grid> members;
  private final List<UpdateSession> sessions;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Value<Order> arguments = PROCESSORS.getFirst().getArgumentSchema().newValue();
  private final Value<Amounts> result = POSITIONS.getSchema().newValue();
  private final Row<Amounts> position = POSITIONS.newRow();
  private final Row<Order> order = ORDERS.newRow();
  private final Row<?>[] snapshot = {position, TOTALS.newRow()};
  private final Row<Amounts> asyncRow = POSITIONS.newRow();
  private final StringBuilder executionId = new StringBuilder();

  /** Three classes, so that the JIT compiler inlines none into the session. */
  private final List<CompletionHandler> handlers =
      List.of(
          this::handleCompletion, each -> handleCompletion(each), each -> handleCompletion(each));

  private CompletableFuture<?> pendingUpdate = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> pendingRead = CompletableFuture.completedFuture(null);
  private long stepCount;
  private long appliedCount;
  private long readSum;

  WarmUpLoad(List<? extends Grid> members) {
    this.members = members;
    sessions = members.stream().map(member -> member.openSession(MAX_IN_FLIGHT)).toList();
  }

  /** Runs steps for about {@code durationNs}. */
  void run(long durationNs) throws InterruptedException {
    for (long endNs = System.nanoTime() + durationNs; System.nanoTime() - endNs < 0; ) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      runStep(random.nextInt(members.size()));
      if (isComplete()) {
        NANOSECONDS.sleep(TAIL_INTERVAL_NS);
      }
    }
  }

  /** Returns whether the hot methods have run often enough to be queued for compilation. */
  boolean isComplete() {
    return stepCount >= STEP_COUNT;
  }

  /** Returns how many updates of the sessions have applied. */
  long getAppliedCount() {
    return appliedCount;
  }

  /** Returns the sum of the quantities that local reads have returned. */
  long getReadSum() {
    return readSum;
  }

  private void runStep(int memberIndex) {
    Grid member = members.get(memberIndex);
    UpdateSession session = sessions.get(memberIndex);
    stepCount++;
    int updateCount = stepCount % 256 == 0 ? MAX_IN_FLIGHT : 1 << random.nextInt(4);
    for (int count = 0; count < updateCount; count++) {
      submitUpdate(session);
    }
    if (pendingUpdate.isDone()) {
      startUpdates(member);
    }
    for (int count = 0; count < READS_PER_STEP; count++) {
      readLocally(member);
    }
    if (pendingRead.isDone()) {
      pendingRead = member.readAsync(drawRoutingKey(), asyncRow.setKey(drawKey()));
    }
    for (int count = 0; count < FORWARDED_READS_PER_STEP; count++) {
      var _ = member.readAsync(drawRoutingKey(), EXECUTIONS.newRow().setKey(EXECUTION_ID));
    }
    if (stepCount % 16 == 0) {
      runBlockingCalls(member);
    }
    CompletionHandler handler = handlers.get(random.nextInt(handlers.size()));
    if (session.poll(handler) == 0) {
      session.poll(handler, POLL_TIMEOUT_NS, NANOSECONDS);
    }
  }

  private void submitUpdate(UpdateSession session) {
    executionId.setLength(0);
    arguments.setString(ID, executionId.append(random.nextInt(1 << 16)));
    arguments.setLong(KEY, drawKey());
    session.trySubmit(drawProcessor(), drawRoutingKey(), arguments, stepCount);
  }

  private void handleCompletion(Completion completion) {
    if (completion.getOutcome() == Outcome.APPLIED && completion.getCorrelationId() > 0) {
      appliedCount++;
    }
    if (completion.hasResult() && completion.getVersion() > 0) {
      completion.copyResultTo(result);
    }
  }

  private void startUpdates(Grid member) {
    for (int count = 1 << random.nextInt(6); count > 0; count--) {
      pendingUpdate =
          member
              .updateAsync(drawProcessor(), drawRoutingKey(), createOrder())
              .thenApply(UpdateResult::outcome);
    }
    var _ = member.putAsync(POSITIONS, drawRoutingKey(), drawKey(), new Amounts(1, 2, 3, 4, 5, 6));
  }

  private void readLocally(Grid member) {
    long routingKey = drawRoutingKey();
    if (member.tryRead(routingKey, position.setKey(drawKey())) == ReadStatus.PRESENT) {
      readSum += position.getLong(QUANTITY);
    }
    if (member.tryRead(routingKey, snapshot) == ReadStatus.PRESENT && position.exists()) {
      readSum += position.get().quantity();
    }
    member.tryRead(routingKey, order.setKey(WarmUpModel.getOrderKey(routingKey)));
  }

  private void runBlockingCalls(Grid member) {
    long routingKey = drawRoutingKey();
    member.update(drawProcessor(), routingKey, createOrder());
    member.get(POSITIONS, routingKey, drawKey());
    member.read(routingKey, snapshot);
  }

  private Order createOrder() {
    return new Order(drawKey(), 1, 1, true, Side.SELL, EXECUTION_ID);
  }

  private Processor<Order, Amounts> drawProcessor() {
    return PROCESSORS.get(random.nextInt(PROCESSORS.size()));
  }

  /** Draws small values more often, as with hot keys. */
  private long drawRoutingKey() {
    return random.nextInt(1 + random.nextInt(ROUTING_KEY_COUNT));
  }

  private long drawKey() {
    return random.nextInt(1 + random.nextInt(KEY_COUNT));
  }
}
