package io.stategrid.internal.listener;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.stategrid.Table;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The read times at which a scan accepts a copy. */
final class CopyScanTest {
  record Cell(long value) {}

  private static final Selection SELECTION =
      new Selection(List.of(Table.of("cells", Cell.class)), OptionalLong.empty());

  private FakeView view;

  @Test
  void freshScanKeepsItsFirstRequirementOnACopyThatAlwaysLags() {
    CopyScan scan = new CopyScan(() -> view, SELECTION, true);
    assertNull(scanView(scan, new FakeView(1, 90, 100)));
    assertNotNull(scanView(scan, new FakeView(1, 100, 110)));
  }

  @Test
  void freshScanComparesNoTimesOfTwoEpochs() {
    CopyScan scan = new CopyScan(() -> view, SELECTION, true);
    assertNull(scanView(scan, new FakeView(1, 90, 100)));
    assertNull(scanView(scan, new FakeView(2, 900, 1000)));
  }

  @Test
  void freshScanDoesNotGoBackInTimeAfterASwitchOfCopies() {
    CopyScan scan = new CopyScan(() -> view, SELECTION, true);
    FakeView firstView = new FakeView(1, 100, 90);
    firstView.endsDuringScan = true;
    assertNull(scanView(scan, firstView));
    assertFalse(scan.isLapped());

    assertNull(scanView(scan, new FakeView(1, 95, 105)));
    assertNotNull(scanView(scan, new FakeView(1, 100, 105)));
  }

  @Test
  void snapshotWaitsUntilTheCopyHasReachedTheFeed() {
    CopyScan scan = new CopyScan(() -> view, SELECTION, false);
    scan.setMinReadTime(2, 100);
    assertNull(scanView(scan, new FakeView(1, 500, 0)));
    assertNull(scanView(scan, new FakeView(2, 99, 0)));
    assertNotNull(scanView(scan, new FakeView(2, 100, 1000)));
    assertNotNull(scanView(scan, new FakeView(3, 1, 1000)));
  }

  private CopySnapshot scanView(CopyScan scan, FakeView nextView) {
    view = nextView;
    return scan.tryScan(() -> {});
  }
}
