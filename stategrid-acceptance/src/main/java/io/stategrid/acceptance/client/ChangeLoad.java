package io.stategrid.acceptance.client;

import io.stategrid.ChangeListener;
import io.stategrid.Grid;
import io.stategrid.Row;
import io.stategrid.Subscription;
import io.stategrid.acceptance.client.Ledger.Cell;
import io.stategrid.acceptance.history.Event.Kind;
import io.stategrid.acceptance.history.Rules;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rebuilds the accounts from a subscription, and records each account after each update. */
final class ChangeLoad implements ChangeListener<Cell> {
  /** The {@code subscribedKey} of a subscription to the whole table. */
  static final int ALL_KEYS = -1;

  /**
   * Of four periods, the first has no subscriber, so that the grid may conflate changes. The second
   * has a quarter of them, so that a fault can hide every subscription from a primary.
   */
  private static final long PERIOD_MS = 6000;

  private final Grid grid;
  private final Recorder recorder;
  private final ReadLoad reads;
  private final int subscribedKey;
  private final Map<Integer, AccountView> views = new HashMap<>();
  private final Map<Integer, Long> finalSequences = new HashMap<>();

  private @Nullable Subscription<Cell> subscription;

  /** The account whose changes of {@link #pendingVersion} are not yet recorded, or -1. */
  private int pendingKey = -1;

  private long pendingVersion;

  ChangeLoad(Grid grid, Recorder recorder, RandomGenerator random, int subscribedKey) {
    this.grid = grid;
    this.recorder = recorder;
    this.subscribedKey = subscribedKey;
    reads = new ReadLoad(grid, recorder, random);
  }

  void pollChanges() {
    long period = System.currentTimeMillis() / PERIOD_MS;
    boolean isActive =
        period % 4 > 1 || (period % 4 == 1 && (period / 4 + recorder.clientId()) % 4 == 0);
    if (isActive) {
      pollSubscription();
    } else if (subscription != null && pollUntilFinalSequences()) {
      closeSubscription();
    }
  }

  /**
   * Waits for the changes that the local copy has now. The checker reports any that are missing.
   */
  void finishSubscription(Duration timeout) throws InterruptedException {
    finalSequences.clear();
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (!pollUntilFinalSequences() && System.nanoTime() < deadlineNs) {
      Thread.sleep(1);
    }
    closeSubscription();
  }

  private Subscription<Cell> pollSubscription() {
    if (subscription == null) {
      subscription =
          subscribedKey == ALL_KEYS
              ? grid.subscribeToTable(Ledger.CELLS, Subscription.MIN_BUFFER_SIZE)
              : grid.subscribe(Ledger.CELLS, subscribedKey, Subscription.MIN_BUFFER_SIZE);
    }
    Subscription<Cell> current = subscription;
    while (current.poll(this) > 0) {
      int lastKey = pendingKey;
      recordPendingChange();
      if (lastKey >= 0) {
        reads.tryReadKey(lastKey);
      }
    }
    return current;
  }

  /**
   * Reads the final sequences once, and returns whether the subscription has reached them. A
   * subscription that has silently stopped thus stays open until the end of the run.
   */
  private boolean pollUntilFinalSequences() {
    if (finalSequences.isEmpty()) {
      Row<Cell> head = Ledger.newCellRow(0);
      getKeys()
          .forEach(key ->
              finalSequences.put(
                  key, ReadLoad.isAnswer(grid.tryRead(key, head)) ? head.get().sequence() : 0));
    }
    return pollSubscription().hasAllSnapshots()
        && finalSequences.entrySet().stream()
            .allMatch(
                entry -> getView(entry.getKey()).getSequence(Rules.ALL_ROWS) >= entry.getValue());
  }

  private void closeSubscription() {
    finalSequences.forEach((key, sequence) ->
        recorder.recordEvent(
            Kind.UNSUBSCRIBE, key, 0, System.nanoTime(), sequence, 0, 0, subscribedKey));
    Objects.requireNonNull(subscription).close();
    subscription = null;
    finalSequences.clear();
    views.clear();
  }

  @Override
  public void onSnapshotRow(long routingKey, Row<Cell> row) {
    recordPendingChange();
    getView((int) routingKey).addRow(row);
  }

  @Override
  public void onSnapshotEnd(int partitionId) {
    getKeys(partitionId).forEach(key -> recordAccount(Kind.SNAPSHOT, key));
  }

  @Override
  public void onChange(long routingKey, Row<Cell> row) {
    if (routingKey != pendingKey || row.getVersion() != pendingVersion) {
      recordPendingChange();
    }
    pendingKey = (int) routingKey;
    pendingVersion = row.getVersion();
    getView(pendingKey).addRow(row);
  }

  @Override
  public void onOverflow(int partitionId) {
    recordPendingChange();
    getKeys(partitionId).forEach(views::remove);
  }

  private IntStream getKeys() {
    return IntStream.range(0, Rules.ACCOUNT_COUNT)
        .filter(key -> subscribedKey == ALL_KEYS || key == subscribedKey);
  }

  private IntStream getKeys(int partitionId) {
    return getKeys().filter(key -> grid.getPartitionId(key) == partitionId);
  }

  private AccountView getView(int key) {
    return views.computeIfAbsent(key, _ -> new AccountView());
  }

  private void recordPendingChange() {
    if (pendingKey >= 0) {
      recordAccount(Kind.CHANGE, pendingKey);
      pendingKey = -1;
    }
  }

  private void recordAccount(Kind kind, int key) {
    AccountView view = getView(key);
    long sequence = view.getSequence(Rules.ALL_ROWS);
    long fingerprint = view.getFingerprint(Rules.ALL_ROWS);
    recorder.recordEvent(kind, key, 0, System.nanoTime(), sequence, 0, fingerprint, subscribedKey);
  }
}
