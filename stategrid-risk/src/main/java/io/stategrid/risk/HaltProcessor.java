package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Value;
import java.util.List;

/** Sets and clears halts, each by its reason. */
final class HaltProcessor {
  enum Action {
    HALT,
    HALT_TO_REDUCE_ONLY,
    RESUME,
    /** Only stores the firm's halt after an accepted loss. */
    REFRESH
  }

  record Arguments(Action action, RiskScope.Kind kind, long id, String reason, String caller) {}

  static final Processor<Arguments, ChangeResult> CHANGE_HALT =
      Processor.of(
              "risk.change_halt",
              1,
              Arguments.class,
              ChangeResult.class,
              HaltProcessor::applyAction)
          .withoutMemoryLimit();

  /** Keeps the row within {@code Limits.MAX_VALUE_LENGTH}, with room for an automatic halt. */
  private static final int MAX_HALT_COUNT = 64;

  private HaltProcessor() {}

  static RiskStatus changeHalt(Grid grid, RiskScope scope, Action action, String reason) {
    Arguments arguments =
        new Arguments(action, scope.kind(), scope.id(), reason, DecisionRows.formatCaller(grid));
    return GridCalls.callProcessor(grid, CHANGE_HALT, scope, arguments).status();
  }

  /** Sets or clears the unspecified halt of an existing book. The caller writes the sequence. */
  static void setBookHalted(ProcessorContext context, boolean isHalted) {
    RiskScope book = RiskScope.ofBook(context.getRoutingKey());
    if (getHaltRow(context, book).exists()) {
      changeHalts(
          context, book, isHalted ? Action.HALT : Action.RESUME, Halt.UNSPECIFIED_REASON, "");
    } else {
      LegHalt.deleteRow(context);
      if (BookRows.getLimitRow(context).getBoolean(BookLimit.HALTED) != isHalted) {
        DecisionRows.addBookChange(
            context,
            isHalted ? Decision.Kind.HALT : Decision.Kind.RESUMPTION,
            Halt.UNSPECIFIED_REASON,
            "");
      }
      BookRows.getLimitRow(context).setBoolean(BookLimit.HALTED, isHalted);
    }
  }

  static boolean hasUnspecifiedHalt(ProcessorContext context) {
    Row<HaltSet> row = getHaltRow(context, RiskScope.ofBook(context.getRoutingKey()));
    return HaltSet.listHalts(row, BookRows.getLimitRow(context).getBoolean(BookLimit.HALTED))
        .stream()
        .anyMatch(halt -> halt.reason().equals(Halt.UNSPECIFIED_REASON));
  }

  /** Halts an existing book. The caller writes the sequence. */
  static void haltBook(ProcessorContext context, String reason) {
    changeHalts(context, RiskScope.ofBook(context.getRoutingKey()), Action.HALT, reason, "");
  }

  /** Returns {@code REDUCE_ONLY} if a book that is not halted admits only closing orders. */
  static RiskStatus checkBookHalts(ProcessorContext context, boolean isClosing) {
    Row<BookControls> controls = BookControls.getRow(context);
    return !isClosing
            && (controls.getBoolean(BookControls.HAS_HALTS)
                || FirmGuard.hasHalts(context, controls))
        ? RiskStatus.REDUCE_ONLY
        : RiskStatus.APPLIED;
  }

  /** Halts the firm once after each accepted loss, which may include reservations and halts. */
  static void haltFirmAfterLoss(ProcessorContext context) {
    Row<HierarchyRows.Head> head = context.getRow(HierarchyRows.HEAD_TABLE, HierarchyRows.HEAD_KEY);
    if (head.exists() && head.getLong(HierarchyRows.LOSS_EPOCH) != context.getLossEpoch()) {
      head.setLong(HierarchyRows.LOSS_EPOCH, context.getLossEpoch());
      changeHalts(context, RiskScope.FIRM, Action.HALT, Halt.LOSS_REASON, "");
    }
  }

  private static void applyAction(
      ProcessorContext context, Value<Arguments> value, Value<ChangeResult> result) {
    Arguments arguments = value.get();
    RiskScope scope = new RiskScope(arguments.kind(), arguments.id());
    boolean isBook = scope.kind() == RiskScope.Kind.BOOK;
    if (!isBook) {
      haltFirmAfterLoss(context);
    }
    RiskStatus status = checkExistence(context, scope);
    if (status == RiskStatus.APPLIED && arguments.action() != Action.REFRESH) {
      status =
          changeHalts(context, scope, arguments.action(), arguments.reason(), arguments.caller());
    }
    if (status == RiskStatus.APPLIED && isBook) {
      BookRows.incrementSequence(context);
    }
    result.set(new ChangeResult(status));
  }

  private static RiskStatus checkExistence(ProcessorContext context, RiskScope scope) {
    return switch (scope.kind()) {
      case BOOK ->
          BookRows.getLimitRow(context).exists() ? RiskStatus.APPLIED : RiskStatus.UNKNOWN_BOOK;
      case DESK ->
          context.getRow(HierarchyRows.LIMIT_TABLE, scope.getRowKey()).exists()
              ? RiskStatus.APPLIED
              : RiskStatus.UNKNOWN_DESK;
      case FIRM -> RiskStatus.APPLIED;
    };
  }

  /** Returns {@code DUPLICATE} if the halt is already set, or already cleared. */
  private static RiskStatus changeHalts(
      ProcessorContext context, RiskScope scope, Action action, String reason, String caller) {
    boolean isBook = scope.kind() == RiskScope.Kind.BOOK;
    if (isBook && reason.equals(Halt.UNSPECIFIED_REASON)) {
      LegHalt.deleteRow(context);
    }
    Row<HaltSet> row = getHaltRow(context, scope);
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    List<Halt> halts = HaltSet.listHalts(row, isBook && limit.getBoolean(BookLimit.HALTED));
    Halt halt = new Halt(reason, action == Action.HALT_TO_REDUCE_ONLY, context.getWallTimeMs());
    Halt stored =
        halts.stream().filter(other -> other.reason().equals(reason)).findAny().orElse(null);
    if (action == Action.RESUME
        ? stored == null
        : stored != null && stored.reduceOnly() == halt.reduceOnly()) {
      return RiskStatus.DUPLICATE;
    }
    halts.remove(stored);
    if (action != Action.RESUME) {
      boolean isAutomatic =
          reason.equals(Halt.UNSPECIFIED_REASON) || reason.equals(Halt.LOSS_REASON);
      if (stored == null && halts.size() >= MAX_HALT_COUNT && !isAutomatic) {
        if (isBook && reason.startsWith(Halt.FIRM_PREFIX)) {
          return RiskStatus.DUPLICATE; // The FirmGuard binds the book without this copy.
        }
        throw new IllegalArgumentException(
            "%s already has haltCount=%d; repeat the reason of one".formatted(scope, halts.size()));
      }
      halts.add(halt);
    }
    HaltSet.storeHalts(row, halts);
    Decision.Kind haltKind =
        halt.reduceOnly() ? Decision.Kind.REDUCE_ONLY_HALT : Decision.Kind.HALT;
    DecisionRows.addChange(
        context,
        action == Action.RESUME ? Decision.Kind.RESUMPTION : haltKind,
        scope,
        caller,
        reason,
        "",
        new byte[0]);
    if (isBook) {
      limit.setBoolean(BookLimit.HALTED, row.getBoolean(HaltSet.HALTED));
      Row<BookControls> controls = BookControls.getRow(context);
      if (!controls.exists()) {
        controls.set(BookControls.NONE);
      }
      controls.setBoolean(BookControls.HAS_HALTS, row.exists());
    } else {
      Row<HierarchyRows.Head> head =
          context.getRow(HierarchyRows.HEAD_TABLE, HierarchyRows.HEAD_KEY);
      if (head.exists()) {
        HierarchyRows.advanceVersion(context, head, HierarchyRows.HALT_VERSION);
      }
    }
    return RiskStatus.APPLIED;
  }

  private static Row<HaltSet> getHaltRow(ProcessorContext context, RiskScope scope) {
    return context.getRow(HaltSet.TABLE, scope.getRowKey());
  }
}
