package io.stategrid.risk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Checks all entries of one {@link Statement} without an effect, and then submits them in a valid
 * order.
 */
final class StatementEntries {
  /** In ascending order of precedence. */
  private static final List<RiskStatus> STATUSES =
      List.of(RiskStatus.APPLIED, RiskStatus.HALTED, RiskStatus.UNRECONCILED);

  private record ExecutionKey(
      String tradeDate, String id, long instrument, boolean isBuy, boolean isSummary) {
    ExecutionKey(OrderReport entry, String id) {
      this(entry.tradeDate(), id, entry.instrument(), entry.buy(), entry.isSummary());
    }
  }

  private final Statement statement;
  private final long cutoffMs;
  private final List<OrderReport> trades = new ArrayList<>();
  private final List<OrderReport> amendments = new ArrayList<>();
  private final List<EntryCheck> checks = new ArrayList<>();
  private final Set<ExecutionKey> newKeys = new HashSet<>();
  private boolean hasNewExecution;
  private long newAmendmentTimeMs;
  private StatementResult result = new StatementResult(RiskStatus.APPLIED, "", List.of());

  StatementEntries(Statement statement, long cutoffMs) {
    this.statement = statement;
    this.cutoffMs = cutoffMs;
    Set<List<Object>> keys = new HashSet<>();
    for (OrderReport entry : statement.executions()) {
      String bustedId = entry.type() == ReportType.BUST ? entry.referenceId() : "";
      if (!keys.add(List.of(new ExecutionKey(entry, entry.executionId()), bustedId))) {
        recordStatus(entry, RiskStatus.EXECUTION_ID_REUSED);
      } else if (entry.isAmendment()) {
        amendments.add(entry);
      } else {
        trades.add(entry.toBuilder().setResent(true).build());
      }
    }
    Set<String> orderIds = new HashSet<>();
    for (OrderReport entry : statement.orders()) {
      if (!orderIds.add(entry.orderId())) {
        recordResult(RiskStatus.UNRECONCILED, describeEntry(entry, "names two working orders"));
      }
    }
  }

  /** Returns the worst result of the steps so far. */
  StatementResult getResult() {
    return result;
  }

  /** {@code checker} returns the check of each entry, against the stored rows alone. */
  void checkEntries(Function<List<OrderReport>, List<EntryCheck>> checker) {
    checkTrades(checker);
    List<EntryCheck> amendmentChecks = checker.apply(amendments);
    for (int index = 0; index < amendments.size(); index++) {
      OrderReport entry = amendments.get(index);
      EntryCheck check = amendmentChecks.get(index);
      if (check.status() == RiskStatus.UNKNOWN_TRADE
          && newKeys.contains(new ExecutionKey(entry, entry.referenceId()))) {
        check = new EntryCheck(RiskStatus.APPLIED, false, 0);
      }
      addCheck(entry, check);
      if (check.status() == RiskStatus.APPLIED) {
        newAmendmentTimeMs = Math.max(newAmendmentTimeMs, entry.timeMs());
      }
    }
    var _ = checker.apply(statement.orders()); // It throws for an invalid entry.
  }

  boolean hasNewExecution() {
    return hasNewExecution;
  }

  /**
   * Returns whether an unknown amendment may be newer than the list of orders, which would then
   * lack the quantity that the amendment has returned to its order, or a spread's other legs.
   */
  boolean mayPrecedeAmendment() {
    return newAmendmentTimeMs > statement.cursorMs();
  }

  /** Counts the entries that {@link StatementCoverage#countRequiredExecutions} counts too. */
  long countRequiredExecutions(long fromMs) {
    return checks.stream().filter(check -> check.due() || check.requiredTimeMs() >= fromMs).count();
  }

  /** {@code submitter} may apply the reports of one call in any order. */
  void applyEntries(Function<List<OrderReport>, List<ReportOutcome>> submitter) {
    applyReports(submitter, trades);
    amendments.forEach(entry -> applyReports(submitter, List.of(entry)));
    Map<String, Long> amendmentTimesMs = new HashMap<>();
    amendments.stream()
        .filter(entry -> !entry.leg())
        .forEach(entry -> amendmentTimesMs.merge(entry.orderId(), entry.timeMs(), Math::max));
    // An order's entry carries the time of its newest amendment to the grid.
    applyReports(
        submitter,
        statement.orders().stream()
            .map(entry ->
                entry.toBuilder()
                    .setTimeMs(amendmentTimesMs.getOrDefault(entry.orderId(), 0L))
                    .build())
            .toList());
  }

  /**
   * An upgraded book without a cutoff refuses a resent trade that it does not know, because an
   * earlier import may include it. One that follows every stored trade is new.
   */
  private void checkTrades(Function<List<OrderReport>, List<EntryCheck>> checker) {
    List<EntryCheck> tradeChecks = checker.apply(trades);
    int lastStoredIndex =
        tradeChecks.stream().map(EntryCheck::status).toList().lastIndexOf(RiskStatus.DUPLICATE);
    List<OrderReport> newTrades = new ArrayList<>();
    for (int index = 0; index < trades.size(); index++) {
      if (tradeChecks.get(index).status() == RiskStatus.UNKNOWN_TRADE
          && lastStoredIndex >= 0
          && index > lastStoredIndex) {
        trades.set(index, trades.get(index).toBuilder().setResent(false).build());
        newTrades.add(trades.get(index));
      } else {
        addCheck(trades.get(index), tradeChecks.get(index));
      }
    }
    List<EntryCheck> newChecks = checker.apply(newTrades);
    for (int index = 0; index < newTrades.size(); index++) {
      addCheck(newTrades.get(index), newChecks.get(index));
    }
  }

  private void addCheck(OrderReport entry, EntryCheck check) {
    checks.add(check);
    recordStatus(entry, check.status());
    if (check.status() == RiskStatus.APPLIED) {
      hasNewExecution = true;
      if (entry.type() != ReportType.BUST) {
        newKeys.add(new ExecutionKey(entry, entry.executionId()));
      }
    }
  }

  private void applyReports(
      Function<List<OrderReport>, List<ReportOutcome>> submitter, List<OrderReport> entries) {
    List<ReportOutcome> outcomes = submitter.apply(entries);
    for (int index = 0; index < entries.size(); index++) {
      recordStatus(entries.get(index), outcomes.get(index).status());
    }
  }

  private void recordStatus(OrderReport entry, RiskStatus status) {
    switch (status) {
      case HALTED ->
          recordResult(
              status,
              describeEntry(
                  entry,
                  "has halted the book: it may be booked or imported already, or its order has no"
                      + " price"));
      case EXECUTION_ID_REUSED -> recordConflict(entry, "names two executions");
      case UNKNOWN_TRADE ->
          recordConflict(
              entry,
              entry.isAmendment()
                  ? "amends a trade whose booked quantity is unknown"
                  : "is too old to tell whether the position includes it");
      default -> {}
    }
  }

  private void recordConflict(OrderReport entry, String cause) {
    if (entry.timeMs() >= cutoffMs) {
      recordResult(
          RiskStatus.UNRECONCILED,
          describeEntry(entry, cause) + "; import the positions with a later --as-of");
    }
  }

  private void recordResult(RiskStatus status, String detail) {
    if (STATUSES.indexOf(status) > STATUSES.indexOf(result.status())) {
      result = new StatementResult(status, detail, List.of());
    }
  }

  private static String describeEntry(OrderReport entry, String cause) {
    return "the entry with orderId=%s, executionId=%s, tradeDate=%s and instrument=%d %s"
        .formatted(
            entry.orderId(), entry.executionId(), entry.tradeDate(), entry.instrument(), cause);
  }
}
