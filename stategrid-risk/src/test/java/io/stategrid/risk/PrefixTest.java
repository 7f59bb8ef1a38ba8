package io.stategrid.risk;

import static io.stategrid.risk.InMemoryFirm.DESK;
import static io.stategrid.risk.InMemoryFirm.DETACHABLE_BOOK;
import static io.stategrid.risk.InMemoryFirm.LOW_LIMIT;
import static io.stategrid.risk.InMemoryFirm.OTHER_DESK;
import static io.stategrid.risk.RiskScope.FIRM;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.risk.InMemoryCluster.Backup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Stops, interleaves and backs up each operation that spans partitions, after each of its updates.
 * No order may then pass what {@code stategrid limits} shows, and a repetition must give the state
 * of an undisturbed run. A seed selects the operations that precede it.
 */
@Timeout(120)
class PrefixTest {
  private static final int SEED_COUNT = Integer.getInteger("prefix.seedCount", 3);
  private static final int HISTORY_LENGTH = 5;

  @SuppressWarnings("ImmutableEnumChecker") // The actions have no state.
  enum Operation {
    ADD_TO_DESK(controls ->
        controls.changeLimits(
            DESK, new LimitChange().addBooks(List.of(3L, DETACHABLE_BOOK)).setNetLimit(LOW_LIMIT))),
    ADD_TO_FIRM(controls ->
        controls.changeLimits(
            FIRM,
            new LimitChange().addBooks(List.of(1L, DETACHABLE_BOOK)).setGrossLimit(LOW_LIMIT))),
    MOVE(controls ->
        controls.changeLimits(OTHER_DESK, new LimitChange().moveBooks(List.of(1L, 3L)))),
    REMOVE(controls ->
        controls.changeLimits(FIRM, new LimitChange().removeBooks(List.of(DETACHABLE_BOOK)))),
    DETACH(controls -> controls.detachBook(DETACHABLE_BOOK)),
    LIMIT_FIRM(controls -> controls.changeLimits(FIRM, new LimitChange().setNetLimit(LOW_LIMIT))),
    REMOVE_FIRM_LIMITS(controls ->
        controls.changeLimits(
            FIRM,
            new LimitChange()
                .setNetLimit(LimitChange.NO_LIMIT)
                .setGrossLimit(LimitChange.NO_LIMIT))),
    HALT_FIRM(controls -> controls.haltScope(FIRM, "incident", false)),
    REDUCE_FIRM(controls -> controls.haltScope(FIRM, "incident", true)),
    RESUME_FIRM(controls -> controls.resumeScope(FIRM, "incident")),
    HALT_DESK(controls -> controls.haltScope(DESK, "feed", false));

    private final Consumer<RiskControls> action;

    Operation(Consumer<RiskControls> action) {
      this.action = action;
    }

    /** Returns false if it was interrupted. A refusal is an outcome like any other. */
    boolean runOn(Grid grid) {
      try {
        action.accept(new RiskControls(grid));
      } catch (IllegalArgumentException _) {
        return true;
      } catch (GridException _) {
        return false;
      }
      return true;
    }

    /** Returns what gives this operation something to do. */
    List<Operation> listPredecessors() {
      return switch (this) {
        case REMOVE -> List.of(ADD_TO_DESK);
        case DETACH -> List.of(ADD_TO_DESK, REMOVE);
        case REMOVE_FIRM_LIMITS -> List.of(LIMIT_FIRM);
        case REDUCE_FIRM, RESUME_FIRM -> List.of(HALT_FIRM);
        default -> List.of();
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void repetitionCompletesEachPrefix(Operation operation) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      List<String> expectedState = runUndisturbed(seed, operation);
      boolean isComplete = false;
      for (int stepCount = 0; !isComplete; stepCount++) {
        // Showing the halts completes a part of the work, so the repetition also runs without that.
        for (boolean showsPrefix : List.of(true, false)) {
          InMemoryFirm firm = createFirm(seed, operation);
          isComplete = operation.runOn(createStoppingGrid(firm, stepCount));
          if (showsPrefix) {
            firm.checkOrders();
          }
          assertTrue(operation.runOn(firm.grid));
          assertEquals(
              expectedState, firm.checkOrders(), "seed=" + seed + " stepCount=" + stepCount);
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void repetitionCompletesOperationAfterOutage(Operation operation) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      List<String> expectedState = runUndisturbed(seed, operation);
      // The last case has all partitions, but no coordinator.
      for (int partitionId = 0; partitionId <= InMemoryCluster.PARTITION_COUNT; partitionId++) {
        InMemoryFirm firm = createFirm(seed, operation);
        firm.cluster.unavailableIds.add(partitionId);
        firm.cluster.hasCoordinator = partitionId < InMemoryCluster.PARTITION_COUNT;
        operation.runOn(firm.grid);
        firm.cluster.unavailableIds.clear();
        firm.cluster.hasCoordinator = true;
        firm.checkOrders();
        assertTrue(operation.runOn(firm.grid));
        assertEquals(
            expectedState, firm.checkOrders(), "seed=" + seed + " partitionId=" + partitionId);
      }
    }
  }

  /** The interrupted operation then runs to its end, or stops after one more update. */
  @ParameterizedTest
  @EnumSource
  void anyOtherOperationMayRunAfterEachPrefix(Operation operation) {
    for (Operation other : Operation.values()) {
      for (int stepIndex = 0, stepCount = 1; stepIndex < stepCount; stepIndex++) {
        for (boolean stopsEarly : List.of(true, false)) {
          InMemoryFirm firm = createFirm(0, operation);
          int otherIndex = stepIndex;
          AtomicInteger count = new AtomicInteger();
          operation.runOn(
              firm.cluster.createGrid(() -> {
                int index = count.getAndIncrement();
                if (index == otherIndex) {
                  other.runOn(firm.grid);
                } else if (index > otherIndex && stopsEarly) {
                  throw new GridException("stopped");
                }
              }));
          stepCount = count.get();
          firm.checkOrders();
        }
      }
    }
  }

  /** The firm's partition and the books' are restored from any two steps. */
  @ParameterizedTest
  @EnumSource
  void confirmedLossIsSafeWithEachPairOfPrefixes(Operation operation) {
    int backupCount = runWithBackups(createFirm(0, operation), operation).size();
    List<String> expectedState = runUndisturbed(0, operation);
    Random random = new Random(operation.name().hashCode());
    for (int firmIndex = 0; firmIndex < backupCount; firmIndex++) {
      for (int bookIndex = 0; bookIndex < backupCount; bookIndex++) {
        InMemoryFirm firm = createFirm(0, operation);
        List<Backup> backups = runWithBackups(firm, operation);
        List<Backup> selected =
            Stream.of(firmIndex, bookIndex, random.nextInt(backupCount)).map(backups::get).toList();
        firm.cluster.acceptLoss(selected::get, random.nextBoolean());
        try {
          InMemoryFirm.confirmLoss(createStoppingGrid(firm, random.nextInt(24)), firm.books);
        } catch (GridException _) {
          // The confirmation spans partitions too.
        }
        firm.controls.resumeScope(FIRM, Halt.LOSS_REASON);
        firm.checkOrders();
        firm.books.add(firm.books.getLast() + 1); // The check has created it.
        InMemoryFirm.confirmLoss(firm.grid, firm.books);
        firm.books.removeLast();
        firm.checkOrders();
        assertTrue(operation.runOn(firm.grid));
        assertEquals(
            expectedState,
            firm.checkOrders(),
            "firmIndex=" + firmIndex + " bookIndex=" + bookIndex);
      }
    }
  }

  private static List<Backup> runWithBackups(InMemoryFirm firm, Operation operation) {
    List<Backup> backups = Collections.synchronizedList(new ArrayList<>());
    assertTrue(
        operation.runOn(firm.cluster.createGrid(() -> backups.add(firm.cluster.createBackup()))));
    backups.add(firm.cluster.createBackup());
    return backups;
  }

  private static List<String> runUndisturbed(int seed, Operation operation) {
    InMemoryFirm firm = createFirm(seed, operation);
    assertTrue(operation.runOn(firm.grid));
    return firm.checkOrders();
  }

  /** With seed 0, only its predecessors precede {@code operation}. */
  private static InMemoryFirm createFirm(int seed, Operation operation) {
    InMemoryFirm firm = new InMemoryFirm();
    Random random = new Random(31L * seed + operation.name().hashCode());
    for (int index = 0; seed != 0 && index < HISTORY_LENGTH; index++) {
      Operation.values()[random.nextInt(Operation.values().length)].runOn(firm.grid);
    }
    operation.listPredecessors().forEach(predecessor -> predecessor.runOn(firm.grid));
    return firm;
  }

  private static Grid createStoppingGrid(InMemoryFirm firm, int stepCount) {
    AtomicInteger count = new AtomicInteger();
    return firm.cluster.createGrid(() -> {
      if (count.incrementAndGet() > stepCount) {
        throw new GridException("stopped");
      }
    });
  }
}
