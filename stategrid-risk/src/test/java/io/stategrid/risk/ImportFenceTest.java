package io.stategrid.risk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImportFenceTest extends BookFixture {
  @Test
  void delayedLoadsOfOvertakenRunChangeNothing() {
    assertEquals(1, claimBook(1, 0));
    assertEquals(1, claimBook(2, 0));
    assertEquals(2, claimBook(2, 1));
    assertTrue(applyLoad("D", 2, createMarkLoad(12)));

    assertFalse(applyLoad("D", 1, createMarkLoad(1)));
    assertFalse(applyLoad("D", 1, BookLoad.setLimit(9000)));
    assertEquals(12, getExposure());
    assertEquals(LIMIT, getLimit().limit());
  }

  @Test
  void delayedClaimTakesNoBookFromLaterRun() {
    claimBook(1, 0);
    claimBook(3, 1);
    assertEquals(3, claimBook(2, 1));
    assertEquals(3, claimBook(1, 0));
    assertTrue(applyLoad("D", 3, createMarkLoad(12)));
  }

  @Test
  void amountMustFitBesideImportedPositions() {
    claimBook(1, 0);
    applyLoad("D", 1, createMarkLoad(900));
    assertHeadroom(100);
  }

  @Test
  void expiredClaimLoadsNothing() {
    claimBook(1, 0);
    book.advanceTime(Duration.ofDays(8));
    assertFalse(applyLoad("D", 1, createMarkLoad(1)));
  }

  @ParameterizedTest
  @CsvSource({
    "false, -1, true, true, true, false",
    "false, 5, false, true, false, true",
    "true, 1000, true, true, true, true",
    "true, -1, false, false, true, false"
  })
  void claimOfOtherNameFencesOnlyValuesOfItsFile(
      boolean isPartial,
      long laterLimit,
      boolean laterHasPositions,
      boolean isLaterPartial,
      boolean isLimitApplied,
      boolean isMarkApplied) {
    book.update(RiskModel.CLAIM_BOOK, new BookClaim("D", 1, 0, LIMIT, true, isPartial));
    book.update(
        RiskModel.CLAIM_BOOK,
        new BookClaim("E", 2, 0, laterLimit, laterHasPositions, isLaterPartial));
    assertEquals(isLimitApplied, applyLoad("D", 1, BookLoad.setLimit(LIMIT)));
    assertEquals(isMarkApplied, applyLoad("D", 1, createMarkLoad(1)));
  }

  @Test
  void claimWithEqualLimitDoesNotRemoveFenceOfOtherLimit() {
    book.update(RiskModel.CLAIM_BOOK, new BookClaim("D", 1, 0, 9000, false, true));
    book.update(RiskModel.CLAIM_BOOK, new BookClaim("E", 2, 0, LIMIT, false, true));
    book.update(RiskModel.CLAIM_BOOK, new BookClaim("F", 3, 0, 9000, false, true));

    assertFalse(applyLoad("D", 1, BookLoad.setLimit(9000)));
    assertTrue(applyLoad("F", 3, BookLoad.setLimit(9000)));
  }

  private long claimBook(long runId, long expectedRunId) {
    return book.update(
            RiskModel.CLAIM_BOOK, new BookClaim("D", runId, expectedRunId, LIMIT, true, false))
        .runId();
  }

  private boolean applyLoad(String name, long runId, BookLoad load) {
    book.update(RiskModel.LOAD_BOOK, load.withRun(name, runId));
    return !book.isRejected();
  }

  private static BookLoad createMarkLoad(long markPrice) {
    PositionBatch batch = new PositionBatch(0);
    batch.addPosition(INSTRUMENT, 1, markPrice);
    return BookLoad.loadPositions(batch.takeArguments(), true, 0, false);
  }
}
