package io.stategrid.fix.ledger;

import static io.stategrid.fix.ledger.LedgerBook.FIRST_LEG;
import static io.stategrid.fix.ledger.LedgerBook.INITIAL_MARK;
import static io.stategrid.fix.ledger.LedgerBook.SECOND_LEG;

import java.util.List;
import java.util.function.UnaryOperator;

/** Breaks one clause of the venue contract, on a partly filled order of the first book. */
final class Violation {
  enum Kind {
    MISSING_ACCOUNT,
    OTHER_ACCOUNT,
    UNCONFIGURED_ACCOUNT,
    OTHER_INSTRUMENT,
    OTHER_SIDE,
    UNREPORTED_FILL,
    REORDERED_FILLS,
    GARBLED_FILL,
    SHARED_ORDER_ID,
    SHARED_CLIENT_ID,
    CHANGED_ORDER_ID,
    REPLACEMENT_WITHOUT_ORIGINAL_ID,
    REUSED_EXECUTION_ID,
    EXECUTION_ID_OF_OTHER_ORDER,
    EXECUTION_ID_OF_BUSTED_TRADE,
    OTHER_EXECUTION_ID_IN_STATEMENT,
    MISSING_TRADE_DATE,
    MISSING_TRANSACT_TIME,
    MISSING_LAST_QUANTITY,
    BUST_OF_UNKNOWN_TRADE,
    BUST_WITH_LATER_TRADE_DATE,
    FRACTIONAL_QUANTITY,
    FALSE_CUMULATIVE_QUANTITY,
    MISSING_LEAVES_QUANTITY,
    UNREPORTED_REPLACEMENT,
    FILL_AFTER_CANCELLATION,
    STATUS_DENIES_WORKING_ORDER,
    LEGS_WITHOUT_PARENT,
    UNFLAGGED_COPY_OF_FILL,
    UNFLAGGED_COPY_OF_REPLACEMENT,
    STATEMENT_LACKS_ORDER,
    STATEMENT_LACKS_EXECUTION,
    STATEMENT_REJECTED
  }

  private static final long FILL_QUANTITY = 20;

  private final TradingSystem system;
  private final Venue venue;
  private final LedgerOrder order;
  private final Execution trade;

  Violation(TradingSystem system) {
    this.system = system;
    venue = system.venue;
    order = addOrder("subject");
    venue.reportOrder(order, "0");
    trade = fillOrder(order);
  }

  void violateContract(Kind kind) {
    venue.trace.addEvent("violation=" + kind);
    switch (kind) {
      case MISSING_ACCOUNT -> editReports(1, null, () -> fillOrder(addOrder("other")));
      case OTHER_ACCOUNT -> editFill(1, system.books.getLast().id);
      case UNCONFIGURED_ACCOUNT -> editReports(1, -order.book, () -> fillOrder(addOrder("other")));
      case OTHER_INSTRUMENT -> editFill(48, SECOND_LEG);
      case OTHER_SIDE -> editFill(54, 2);
      case UNREPORTED_FILL -> {
        omitReports(() -> fillOrder(order));
        fillOrder(order);
      }
      case REORDERED_FILLS -> {
        omitReports(() -> fillOrder(order));
        repeatLastReportAfter(() -> fillOrder(order));
      }
      case GARBLED_FILL -> {
        venue.session.garbleNextMessage();
        fillOrder(order);
      }
      case SHARED_ORDER_ID -> {
        LedgerOrder other = addOrder("other");
        other.orderId = order.orderId;
        venue.reportOrder(other, "0");
      }
      case SHARED_CLIENT_ID -> venue.reportOrder(addOrder(order.clientId), "0");
      case CHANGED_ORDER_ID -> {
        order.orderId = "changed";
        replaceOrder("second", 300);
      }
      case REPLACEMENT_WITHOUT_ORIGINAL_ID ->
          editReports(41, null, () -> replaceOrder("second", 300));
      case REUSED_EXECUTION_ID -> reuseExecutionId(order);
      case EXECUTION_ID_OF_OTHER_ORDER -> reuseExecutionId(addOrder("other"));
      case EXECUTION_ID_OF_BUSTED_TRADE -> {
        venue.bustTrade(trade);
        reuseExecutionId(order);
      }
      case OTHER_EXECUTION_ID_IN_STATEMENT -> editFill(17, "live");
      case MISSING_TRADE_DATE -> editFill(75, null);
      case MISSING_TRANSACT_TIME -> editFill(60, null);
      case MISSING_LAST_QUANTITY -> editFill(32, null);
      case BUST_OF_UNKNOWN_TRADE -> editReports(19, "unknown", () -> venue.bustTrade(trade));
      case BUST_WITH_LATER_TRADE_DATE -> {
        venue.ledger.advanceTradeDate();
        editReports(75, venue.ledger.getTradeDate(), () -> venue.bustTrade(trade));
      }
      case FRACTIONAL_QUANTITY -> editFill(32, "19.5");
      case FALSE_CUMULATIVE_QUANTITY -> editFill(14, FILL_QUANTITY);
      case MISSING_LEAVES_QUANTITY -> editFill(151, null);
      case UNREPORTED_REPLACEMENT -> {
        omitReports(() -> replaceOrder("second", 300));
        fillOrder(order);
      }
      case FILL_AFTER_CANCELLATION -> {
        venue.endOrder(order, "4");
        order.finalStatus = null;
        fillOrder(order);
      }
      case STATUS_DENIES_WORKING_ORDER ->
          editReports(
              report -> report.withField(39, 8).withField(151, 0).withField(103, 5),
              () -> venue.reportOrder(order, "I"));
      case LEGS_WITHOUT_PARENT -> fillUnreportedSpread();
      case UNFLAGGED_COPY_OF_FILL -> repeatLastReportAfter(() -> replaceOrder("second", 300));
      case UNFLAGGED_COPY_OF_REPLACEMENT -> {
        replaceOrder("second", 10);
        repeatLastReportAfter(() -> replaceOrder("third", 300));
      }
      case STATEMENT_LACKS_ORDER -> editNextReply("8", Violation::removeLastEntry);
      case STATEMENT_LACKS_EXECUTION -> editNextReply("AQ", Violation::removeLastEntry);
      case STATEMENT_REJECTED ->
          editNextReply(
              "AQ",
              reply ->
                  List.of(reply.getFirst().withField(748, 0).withField(749, 99).withField(750, 2)));
    }
  }

  private static List<FixMessage> removeLastEntry(List<FixMessage> reply) {
    return VenueMessages.flagLastEntry(reply.subList(0, reply.size() - 1));
  }

  private LedgerOrder addOrder(String clientId) {
    return venue.ledger.addOrder(
        clientId, system.books.getFirst().id, FIRST_LEG, 100, INITIAL_MARK);
  }

  private Execution fillOrder(LedgerOrder filledOrder) {
    return venue.fillOrder(filledOrder, FILL_QUANTITY, INITIAL_MARK);
  }

  private void replaceOrder(String clientId, long leavesQuantity) {
    venue.replaceOrder(order, clientId, leavesQuantity, BookChecker.MAX_PRICE);
  }

  private void reuseExecutionId(LedgerOrder filledOrder) {
    venue.clock.awaitNextTimeMs();
    venue.fillOrder(filledOrder, FILL_QUANTITY, INITIAL_MARK, trade.id());
  }

  private void fillUnreportedSpread() {
    LedgerOrder spread = addOrder("spread");
    spread.isSpread = true;
    spread.instrument = LedgerBook.SPREAD;
    omitReports(() -> fillOrder(spread));
    Execution summary = venue.ledger.executions.getLast();
    venue.fillLeg(summary, summary.id(), FIRST_LEG, 1, INITIAL_MARK);
    venue.fillLeg(summary, summary.id(), SECOND_LEG, -1, INITIAL_MARK);
  }

  private void repeatLastReportAfter(Runnable event) {
    FixMessage report = venue.reports.getLast();
    venue.clock.awaitNextTimeMs();
    event.run();
    venue.session.sendMessage(report);
  }

  private void editFill(int tag, Object value) {
    editReports(tag, value, () -> fillOrder(order));
  }

  private void omitReports(Runnable event) {
    editReports(_ -> null, event);
  }

  private void editReports(int tag, Object value, Runnable event) {
    editReports(report -> report.withField(tag, value), event);
  }

  private void editReports(UnaryOperator<FixMessage> editor, Runnable event) {
    venue.reportEditor = editor;
    event.run();
    venue.reportEditor = UnaryOperator.identity();
  }

  /** Loses a new order and its fill, and edits the next reply that begins with {@code type}. */
  private void editNextReply(String type, UnaryOperator<List<FixMessage>> editor) {
    venue.session.discardMessages(() -> fillOrder(addOrder("lost")));
    venue.replyEditor =
        reply -> {
          if (!reply.getFirst().getType().equals(type)) {
            return reply;
          }
          venue.replyEditor = UnaryOperator.identity();
          return editor.apply(reply);
        };
  }
}
