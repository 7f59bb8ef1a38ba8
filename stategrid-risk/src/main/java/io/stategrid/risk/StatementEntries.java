package io.stategrid.risk;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Submits the entries of one {@link Statement} in a valid order, and collects their outcomes. */
final class StatementEntries {
  /** In ascending order of precedence. */
  private static final List<RiskStatus> STATUSES =
      List.of(RiskStatus.APPLIED, RiskStatus.HALTED, RiskStatus.UNRECONCILED);

  private final long cutoffMs;
  private final Function<List<OrderReport>, List<ReportOutcome>> submitter;
  private StatementResult result = new StatementResult(RiskStatus.APPLIED, "", List.of());

  /** {@code submitter} may apply the reports of one call in any order. */
  StatementEntries(long cutoffMs, Function<List<OrderReport>, List<ReportOutcome>> submitter) {
    this.cutoffMs = cutoffMs;
    this.submitter = submitter;
  }

  StatementResult applyEntries(Statement statement) {
    Set<List<Object>> keys = new HashSet<>();
    for (OrderReport entry : statement.executions()) {
      List<Object> key =
          List.of(
              entry.tradeDate(),
              entry.executionId(),
              entry.instrument(),
              entry.buy(),
              entry.isSummary(),
              entry.type() == ReportType.BUST ? entry.referenceId() : "");
      if (!keys.add(key)) {
        recordStatus(entry, RiskStatus.EXECUTION_ID_REUSED);
      }
    }
    applyTrades(statement.executions().stream().filter(entry -> !entry.isAmendment()).toList());
    for (OrderReport entry : statement.executions()) {
      if (entry.isAmendment()) {
        applyReports(List.of(entry));
      }
    }
    applyReports(statement.orders());
    return result;
  }

  /**
   * An upgraded book without a cutoff refuses a resent trade that it does not know, because an
   * earlier import may include it. One that follows every stored trade is new.
   */
  private void applyTrades(List<OrderReport> trades) {
    List<ReportOutcome> outcomes =
        submitter.apply(
            trades.stream().map(trade -> trade.toBuilder().setResent(true).build()).toList());
    List<RiskStatus> statuses = outcomes.stream().map(ReportOutcome::status).toList();
    int lastStoredIndex = statuses.lastIndexOf(RiskStatus.DUPLICATE);
    List<OrderReport> newTrades = new ArrayList<>();
    for (int index = 0; index < trades.size(); index++) {
      if (statuses.get(index) == RiskStatus.UNKNOWN_TRADE
          && lastStoredIndex >= 0
          && index > lastStoredIndex) {
        newTrades.add(trades.get(index).toBuilder().setResent(false).build());
      } else {
        recordStatus(trades.get(index), statuses.get(index));
      }
    }
    applyReports(newTrades);
  }

  private void applyReports(List<OrderReport> entries) {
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
