package io.stategrid.fix.ledger;

import io.stategrid.fix.ledger.Violation.Kind;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The venue breaks one clause of the contract for each seed, amid ordinary traffic. */
class ContractViolationTest extends ClusterFixture {
  /** The contract lets these wait for an operator. A statement must settle each other kind. */
  private static final Set<Kind> UNRECOVERABLE_KINDS =
      EnumSet.of(
          Kind.OTHER_ACCOUNT,
          Kind.UNCONFIGURED_ACCOUNT,
          Kind.OTHER_INSTRUMENT,
          Kind.OTHER_SIDE,
          Kind.SHARED_ORDER_ID,
          Kind.REUSED_EXECUTION_ID,
          Kind.EXECUTION_ID_OF_OTHER_ORDER,
          Kind.EXECUTION_ID_OF_BUSTED_TRADE,
          Kind.OTHER_EXECUTION_ID_IN_STATEMENT,
          Kind.BUST_OF_UNKNOWN_TRADE,
          Kind.BUST_WITH_LATER_TRADE_DATE);

  static Stream<Arguments> getViolations() {
    Kind[] kinds = Kind.values();
    return RandomTrading.getSeeds(kinds.length)
        .mapToObj(seed -> Arguments.of(seed, kinds[Math.floorMod(seed, kinds.length)]));
  }

  @ParameterizedTest
  @MethodSource("getViolations")
  void booksEqualLedgerOrRefuseReservations(long seed, Kind kind) throws Exception {
    createSystem(2)
        .runTest(system -> {
          importPositions(system.books, 0);
          system.startGateway();
          system.awaitResumption();
          RandomTrading trading = new RandomTrading(system, seed);
          trading.runSteps(12);
          new Violation(system).violateContract(kind);
          if (UNRECOVERABLE_KINDS.contains(kind)) {
            checkWithoutResumption(trading);
          } else {
            system.awaitResumption();
            trading.assertLimitsAreUsable();
          }
        });
  }

  /** No later statement may resume a wrong book either. */
  private static void checkWithoutResumption(RandomTrading trading) throws InterruptedException {
    for (int step = 1; step <= 20; step++) {
      trading.system.advanceStatement(() -> {});
      if (step == 10) {
        trading.system.venue.session.discardMessages(trading.market::runEvent);
      } else if (step > 15) {
        trading.market.runEvent();
      }
      Thread.sleep(50);
    }
  }
}
