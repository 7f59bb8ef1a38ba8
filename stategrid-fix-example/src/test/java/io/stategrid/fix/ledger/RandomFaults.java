package io.stategrid.fix.ledger;

import io.stategrid.fix.Order;
import io.stategrid.fix.ledger.FixAcceptor.SequenceNumbers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** Seeded faults within the contract, after each of which all books must resume unaided. */
final class RandomFaults {
  enum Fault {
    DISCONNECTION,
    DROPPED_MESSAGES,
    GAP_FILL,
    SEQUENCE_RESET,
    NEXT_DAY,
    RESTART,
    KILL,
    FAULT_DURING_STATEMENT,
    POSSIBLE_RESEND,
    IMPORT
  }

  /** Replaces the books' quantities with those of the ledger before {@code cutoffMs}. */
  interface Importer {
    void overwritePositions(List<LedgerBook> books, long cutoffMs) throws IOException;
  }

  private static final Duration CLOCK_STEP = Duration.ofMinutes(10);

  private final RandomTrading trading;
  private final Importer importer;
  private final TradingSystem system;
  private final Venue venue;
  private final FixAcceptor session;
  private final RandomMarket market;
  private final RandomGenerator random;

  /** Without an {@code importer}, there is no import. */
  RandomFaults(RandomTrading trading, Importer importer) {
    this.trading = trading;
    this.importer = importer;
    system = trading.system;
    venue = system.venue;
    session = venue.session;
    market = trading.market;
    random = trading.random;
  }

  /** Injects up to {@code faultCount} different faults, with ordinary traffic around each. */
  void runFaults(int faultCount) throws Exception {
    List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
    faults.removeIf(fault -> fault == Fault.IMPORT && importer == null);
    Collections.shuffle(faults, random);
    trading.runSteps(20);
    for (Fault fault : faults.subList(0, Math.min(faultCount, faults.size()))) {
      venue.trace.addEvent("fault=" + fault);
      injectFault(fault);
      advanceLaggingClock();
      session.acceptConnections();
      awaitResumption(random.nextBoolean() ? 12 : 0);
      trading.runSteps(8);
    }
    trading.assertLimitsAreUsable();
  }

  /** Interleaves up to {@code maxEventCount} live events with the statements. */
  private void awaitResumption(int maxEventCount) {
    AtomicInteger eventCount = new AtomicInteger();
    system.awaitResumption(() -> {
      if (eventCount.getAndIncrement() < maxEventCount) {
        market.runEvent();
      }
    });
  }

  private void injectFault(Fault fault) throws Exception {
    switch (fault) {
      case DISCONNECTION -> {
        breakConnection();
        tradeWhileDisconnected();
      }
      case DROPPED_MESSAGES -> dropMessages();
      case GAP_FILL -> session.discardMessages(() -> market.runEvents(4));
      case SEQUENCE_RESET -> {
        breakConnection();
        market.runEvents(6);
        resetSequence();
      }
      case NEXT_DAY -> beginNextDay();
      case RESTART -> {
        system.gateway.stopGateway();
        breakConnection();
        tradeWhileDisconnected();
        system.startGateway();
      }
      case KILL -> killGateway(() -> market.runEvents(6));
      case FAULT_DURING_STATEMENT -> interruptStatement();
      case POSSIBLE_RESEND ->
          market.applyToOne(
              venue.reports, report -> session.sendMessage(report.withField(97, "Y")));
      case IMPORT -> importPositions();
    }
  }

  private void breakConnection() {
    session.breakConnection();
    system.awaitSuspension();
  }

  /** The venue later resends all of the reports, or only the newer ones. */
  private void tradeWhileDisconnected() {
    market.runEvents(6);
    if (random.nextBoolean()) {
      session.clearResendStore();
    }
    market.runEvents(3);
  }

  private void dropMessages() throws IOException {
    session.dropMessages();
    LedgerBook book = market.drawBook();
    Order order = trading.drawOrder(book);
    system.submitOrder(book, order, book.computeAvailableAmount(Long.signum(order.quantity())));
    tradeWhileDisconnected();
    breakConnection();
  }

  /** The venue's new numbers may pass its old ones before the next logon. */
  private void resetSequence() {
    SequenceNumbers numbers = session.getSequenceNumbers();
    session.setSequenceNumbers(
        random.nextInt(3) == 0
            ? new SequenceNumbers(session.getFirstUnsentNumber(), numbers.incoming())
            : new SequenceNumbers(1, 1));
  }

  private void beginNextDay() {
    boolean isCloseReported = random.nextBoolean();
    if (isCloseReported) {
      market.closeMarket();
      system.checkBooks();
    }
    session.logOut();
    system.awaitSuspension();
    if (!isCloseReported) {
      market.runEvents(4);
      market.closeMarket();
    }
    market.openMarket();
    market.runEvents(3);
    session.setSequenceNumbers(new SequenceNumbers(1, 1));
  }

  private void killGateway(Runnable traffic) throws Exception {
    system.gateway.killGateway(random.nextInt(8), traffic);
    session.breakConnection();
    tradeWhileDisconnected();
    system.startGateway();
  }

  private void interruptStatement() throws Exception {
    session.discardMessages(() -> market.runEvents(6));
    system.awaitPendingReply();
    if (random.nextInt(3) > 0) {
      venue.sendPendingReplies(venue.pendingReplies.size());
      system.awaitPendingReply();
    }
    if (random.nextBoolean()) {
      killGateway(() -> venue.sendPendingReplies(venue.pendingReplies.size()));
    } else {
      venue.sendPendingReplies(random.nextInt(venue.pendingReplies.size()));
      session.discardMessages(() -> market.runEvents(4));
    }
  }

  /** There are executions on both sides of the cutoff, which the gateway may not have received. */
  private void importPositions() throws IOException {
    boolean isConnected = random.nextBoolean();
    if (!isConnected) {
      breakConnection();
      tradeWhileDisconnected();
    }
    market.runEvents(4);
    long cutoffMs = venue.clock.awaitNextTimeMs();
    // An amendment that the file may include would halt its book.
    market.settlementMs = cutoffMs;
    market.runEvents(6);
    venue.trace.addEvent("import with cutoff=" + FixMessage.formatTime(cutoffMs));
    LedgerBook book = market.drawBook();
    book.transferredQuantities.merge(
        market.drawInstrument(), market.drawSignedQuantity(), Long::sum);
    book.setMark(market.drawInstrument(), market.drawPrice());
    importer.overwritePositions(random.nextBoolean() ? system.books : List.of(book), cutoffMs);
  }

  /** Moves lost executions out of the interval by which consecutive statements overlap. */
  private void advanceLaggingClock() {
    if (venue.clock.getOffset().plus(CLOCK_STEP).isNegative() && importer != null) {
      venue.clock.shiftTime(CLOCK_STEP);
    }
  }
}
