package io.stategrid.fix.ledger;

import java.time.Duration;
import java.time.Instant;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A venue keeps the contract while reports are lost, gateways are killed and positions are
 * imported. A seed fixes the random choices, but not the timing of the gateway's threads.
 */
class LedgerFaultTest extends ClusterFixture {
  static LongStream getSeeds() {
    return RandomTrading.getSeeds(8);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void booksEqualLedgerAtEachGrantAndResumeUnaided(long seed) throws Exception {
    createSystem(3)
        .runTest(system -> {
          if (seed % 8 == 0) {
            system.gateway = createGatewayProcess(system);
          }
          if (seed % 2 == 0) {
            importPositions(system.books, 0);
          } else {
            // The venue's clock can then advance in steps, and no cutoff is in the future.
            system.venue.clock.shiftTime(Duration.ofHours(-3));
            Instant startTime = Instant.ofEpochMilli(system.venue.clock.getTimeMs());
            importPositions(system.books, 0, "--as-of=" + startTime);
          }
          RandomTrading trading = new RandomTrading(system, seed);
          trading.market.runEvents(8);
          system.venue.session.clearResendStore();
          system.startGateway();
          system.awaitResumption();
          new RandomFaults(trading, this::overwritePositions)
              .runFaults(RandomFaults.Fault.values().length);
        });
  }
}
