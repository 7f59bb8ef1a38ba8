package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A venue resends a trade whose row has expired, after a change of the retention. */
class TradeExpiryTest extends BookFixture {
  private OrderReport trade;

  @BeforeEach
  void bookTrade() {
    applyMark(1, 1);
    reconcileBook();
    trade = createTrade("a", "1", 40);
    assertEquals(RiskStatus.APPLIED, applyReport(trade, 40, 0).status());
    reconcileBook(trade);
  }

  @Test
  void shortenedRetentionBooksNoTradeTwice() {
    book.setExecutionRetention(Duration.ofHours(1));
    book.advanceTime(Duration.ofHours(2));
    applyStatement(trade);
    assertEquals(40, getQuantity(INSTRUMENT));
  }

  @Test
  void tradeOfVenueWhoseClockIsAheadIsNotBookedTwice() {
    OrderReport early =
        createTrade("b", "2", 5).toBuilder().setTimeMs(book.getWallTimeMs() + 30_000).build();
    applyReport(early, 5, 0);
    book.setExecutionRetention(Duration.ofSeconds(10));
    book.advanceTime(Duration.ofSeconds(13));
    applyStatement(early);
    assertEquals(45, getQuantity(INSTRUMENT));
  }

  @Test
  void lengthenedRetentionBooksNoTradeTwice() {
    book.advanceTime(Duration.ofDays(8));
    book.setExecutionRetention(Duration.ofDays(14));
    applyStatement(trade);
    assertEquals(40, getQuantity(INSTRUMENT));
  }

  @Test
  void retentionThatNoStepHasSeenBooksNoTradeTwice() {
    book.setExecutionRetention(Duration.ofHours(1));
    book.advanceTime(Duration.ofHours(2));
    book.setExecutionRetention(RiskModel.DEFAULT_EXECUTION_RETENTION);
    applyStatement(trade);
    assertEquals(40, getQuantity(INSTRUMENT));
  }

  @Test
  void restoreWithLongerRetentionBooksNoTradeTwice() {
    book.advanceTime(Duration.ofDays(8));
    book.createBackup().run();
    book.setExecutionRetention(Duration.ofDays(14));
    applyStatement(trade);
    assertEquals(40, getQuantity(INSTRUMENT));
  }

  @Test
  @ExpectedToFail("520: no row records the shorter retention, and a restore forgets what expired.")
  void restoreAfterRetentionThatNoStepHasSeenBooksNoTradeTwice() {
    book.setExecutionRetention(Duration.ofHours(1));
    book.advanceTime(Duration.ofHours(2));
    book.setExecutionRetention(RiskModel.DEFAULT_EXECUTION_RETENTION);
    book.createBackup().run();
    applyStatement(trade);
    assertEquals(40, getQuantity(INSTRUMENT));
  }

  @Test
  void lengthenedRetentionCoversLaterTrades() {
    book.setExecutionRetention(Duration.ofDays(14));
    reconcileBook();
    OrderReport missedTrade = createTrade("b", "2", 5);
    book.advanceTime(Duration.ofDays(10));
    reconcileBook(missedTrade);
    assertEquals(45, getQuantity(INSTRUMENT));
  }
}
