package io.stategrid.fix.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.risk.RiskStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;

/** A gateway process and the operator's commands. A limit binds the whole cluster of this class. */
class DeskLimitTest extends ClusterFixture {
  private static final long INSTRUMENT = LedgerBook.FIRST_LEG;
  private static final long PRICE = LedgerBook.INITIAL_MARK;

  @Test
  void gatewayProcessObeysLimitAndHaltsOfDesk() throws Exception {
    TradingSystem system = createSystem(2);
    // Without an allowance, one order can take all of the headroom.
    Files.writeString(system.sessionFile, "MaxAllowance=0\n", StandardOpenOption.APPEND);
    system.gateway = createGatewayProcess(system);
    LedgerBook first = system.books.getFirst();
    LedgerBook second = system.books.getLast();
    system.runTest(_ -> {
      importPositions(system.books, 0);
      system.startGateway();
      system.awaitResumption();
      runCommand(
          "set-limit", "--desk=Rates", "--net=1000", "--add-books=" + first.id + "," + second.id);
      system.venue.fillOrder(system.sendOrder(first, INSTRUMENT, 60, PRICE), 60, PRICE);
      assertEquals(RiskStatus.LIMIT_EXCEEDED, submitOrder(system, second, 41));
      system.sendOrder(second, INSTRUMENT, 40, PRICE);

      runCommand("halt", "--firm", "--reason=outage");
      assertEquals(RiskStatus.HALTED, submitOrder(system, first, -1));
      runCommand("halt", "--desk=Rates", "--reason=margin", "--reduce-only");
      runCommand("resume", "--firm");
      assertEquals(RiskStatus.REDUCE_ONLY, submitOrder(system, first, -61));
      system.sendOrder(first, INSTRUMENT, -60, PRICE);
    });
  }

  private static RiskStatus submitOrder(TradingSystem system, LedgerBook book, long quantity)
      throws IOException {
    return system.gateway.submitOrder(system.createOrder(book, INSTRUMENT, quantity, PRICE));
  }
}
