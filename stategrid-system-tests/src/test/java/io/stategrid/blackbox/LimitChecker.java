package io.stategrid.blackbox;

import static io.stategrid.blackbox.Event.Field.END_NS;
import static io.stategrid.blackbox.Event.Field.HELD_AMOUNT;
import static io.stategrid.blackbox.Event.Field.INSTRUMENT;
import static io.stategrid.blackbox.Event.Field.IS_FILLED;
import static io.stategrid.blackbox.Event.Field.KEY;
import static io.stategrid.blackbox.Event.Field.QUANTITY;
import static io.stategrid.blackbox.Event.Field.SETTLE_NS;
import static io.stategrid.blackbox.Event.Field.START_NS;
import static io.stategrid.blackbox.LogChecker.selectEvents;
import static java.util.Comparator.comparingLong;

import io.stategrid.blackbox.Event.Status;
import io.stategrid.blackbox.Event.Type;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks accepted orders against limits and halts, from the venue's view: an order works from the
 * return of its check until the call that reports its fill or its cancellation starts.
 */
final class LimitChecker {
  private record Step(long timeNs, Event order, boolean isAcceptance) {}

  /** One instrument of one book. */
  private static final class Holding {
    long position;
    long openBuys;
    long openSells;

    long getLongQuantity() {
      return position + openBuys;
    }

    long getShortQuantity() {
      return openSells - position;
    }
  }

  private final List<Holding> holdings = new ArrayList<>();
  private final Report report;

  private LimitChecker(Report report) {
    this.report = report;
    while (holdings.size() < Scope.BOOK_IDS.size() * Scope.INSTRUMENT_COUNT) {
      holdings.add(new Holding());
    }
  }

  static void checkEvents(List<Event> events, Report report) {
    List<Event> orders = selectEvents(events, event -> event.getType() == Type.ORDER);
    orders.forEach(
        order -> report.addCount("orders " + order.getMethod() + " " + order.getStatus(), 1));
    List<Event> acceptedOrders = selectEvents(orders, order -> order.getStatus() == Status.APPLIED);
    LimitChecker checker = new LimitChecker(report);
    checker.replayOrders(acceptedOrders);
    for (Event event : events) {
      if (event.getType() == Type.HALT && event.isComplete()) {
        checker.checkHalt(event, acceptedOrders);
      } else if (event.getType() == Type.POSITION) {
        checker.checkPosition(event);
      }
    }
  }

  private Holding getHolding(long book, long instrument) {
    return holdings.get(Scope.BOOK_IDS.indexOf(book) * Scope.INSTRUMENT_COUNT + (int) instrument);
  }

  private void replayOrders(List<Event> orders) {
    List<Step> steps = new ArrayList<>();
    for (Event order : orders) {
      steps.add(new Step(order.get(END_NS), order, true));
      if (order.get(SETTLE_NS) != 0) {
        steps.add(new Step(order.get(SETTLE_NS), order, false));
      }
    }
    steps.sort(comparingLong(Step::timeNs));
    for (Step step : steps) {
      Event order = step.order;
      Holding holding = getHolding(order.get(KEY), order.get(INSTRUMENT));
      long quantity = order.get(QUANTITY);
      int sign = step.isAcceptance ? 1 : -1;
      holding.openBuys += sign * Math.max(quantity, 0);
      holding.openSells += sign * Math.max(-quantity, 0);
      if (step.isAcceptance) {
        checkLimits(order, holding);
      } else if (order.get(IS_FILLED) != 0) {
        holding.position += quantity;
        report.addCount("fills", 1);
      }
    }
  }

  private void checkLimits(Event order, Holding orderHolding) {
    if (order.get(KEY) == Scope.POSITION_LIMIT_BOOK && order.get(INSTRUMENT) == 1) {
      long quantity = Math.max(orderHolding.getLongQuantity(), orderHolding.getShortQuantity());
      checkLimit("position-limit", quantity, Scope.POSITION_LIMIT, order);
    }
    for (Scope scope : Scope.ALL) {
      long longQuantity = 0;
      long shortQuantity = 0;
      long grossQuantity = 0;
      for (long book : scope.books()) {
        for (int instrument = 0; instrument < Scope.INSTRUMENT_COUNT; instrument++) {
          Holding holding = getHolding(book, instrument);
          longQuantity += holding.getLongQuantity();
          shortQuantity += holding.getShortQuantity();
          grossQuantity += Math.max(holding.getLongQuantity(), holding.getShortQuantity());
        }
      }
      String level = scope.isBook() ? "book" : scope.equals(Scope.FIRM) ? "firm" : "desk";
      checkLimit(
          level + "-net-limit", Math.max(longQuantity, shortQuantity), scope.netLimit(), order);
      checkLimit(level + "-gross-limit", grossQuantity, scope.grossLimit(), order);
    }
  }

  private void checkLimit(String promise, long quantity, long limit, Event order) {
    report.updateMaximum("maximum percentage of " + promise, 100 * quantity / limit);
    if (quantity > limit) {
      report.addViolation(promise, "quantity=" + quantity + " limit=" + limit, order);
    }
  }

  private void checkHalt(Event halt, List<Event> acceptedOrders) {
    report.addCount("halts and lowered limits", 1);
    Scope scope = Scope.ALL.get((int) halt.get(KEY));
    for (Event order : acceptedOrders) {
      long lagNs = order.get(START_NS) - halt.get(END_NS);
      if (lagNs > LogChecker.MAX_STALENESS_NS
          && order.get(END_NS) < halt.get(SETTLE_NS)
          && scope.books().contains(order.get(KEY))) {
        report.addViolation("accepted-while-halted", "lagNs=" + lagNs, halt, order);
      }
    }
  }

  private void checkPosition(Event position) {
    long expectedQuantity = getHolding(position.get(KEY), position.get(INSTRUMENT)).position;
    if (position.get(QUANTITY) != expectedQuantity) {
      report.addViolation("fills-booked-once", position, "expectedQuantity=" + expectedQuantity);
    }
    if (position.get(HELD_AMOUNT) != 0) {
      report.addViolation("leaked-capacity", position);
    }
  }
}
