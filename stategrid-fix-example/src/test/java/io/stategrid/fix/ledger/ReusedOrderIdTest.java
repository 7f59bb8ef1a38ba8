package io.stategrid.fix.ledger;

import static io.stategrid.fix.ledger.LedgerBook.FIRST_LEG;
import static io.stategrid.fix.ledger.LedgerBook.INITIAL_MARK;
import static io.stategrid.fix.ledger.LedgerBook.SECOND_LEG;

import org.junit.jupiter.api.Test;

/** Live reports of another order with the same ids overtake an order's statement entry. */
class ReusedOrderIdTest extends ClusterFixture {
  @Test
  void releasesListedOrderWhoseSuccessorHasEndedToo() throws Exception {
    createSystem(1)
        .runTest(system -> {
          LedgerOrder order = startWithOrder(system);
          system.venue.session.discardMessages(() -> {});
          system.awaitPendingReply();
          system.venue.fillOrder(order, 100, INITIAL_MARK);
          system.venue.fillOrder(addOrder(system, SECOND_LEG), 100, INITIAL_MARK);
          system.awaitResumption();
          system.assertMaxBuyQuantity(system.books.getFirst(), FIRST_LEG, 800);
        });
  }

  @Test
  void reservesListedOrderWhosePredecessorIsBusted() throws Exception {
    createSystem(1)
        .runTest(system -> {
          Venue venue = system.venue;
          Execution trade = venue.fillOrder(startWithOrder(system), 100, INITIAL_MARK);
          venue.session.discardMessages(() -> venue.reportOrder(addOrder(system, FIRST_LEG), "0"));
          system.awaitPendingReply();
          venue.bustTrade(trade);
          system.awaitResumption();
          system.assertMaxBuyQuantity(system.books.getFirst(), FIRST_LEG, 900);
        });
  }

  private LedgerOrder startWithOrder(TradingSystem system) throws Exception {
    importPositions(system.books, 0);
    system.startGateway();
    system.awaitResumption();
    LedgerOrder order = addOrder(system, FIRST_LEG);
    system.venue.reportOrder(order, "0");
    return order;
  }

  private static LedgerOrder addOrder(TradingSystem system, long instrument) {
    long book = system.books.getFirst().id;
    LedgerOrder order = system.venue.ledger.addOrder("reused", book, instrument, 100, INITIAL_MARK);
    order.orderId = "R";
    return order;
  }
}
