package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.fix.VenueModel.ModelOrder;
import io.stategrid.risk.RiskStatus;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The situations of FIX 4.4's order state change matrices suspend no book. */
class OrderStateMatrixTest extends VenueModelFixture {
  /**
   * Each report is {@code ExecType OrdStatus ClOrdID OrderQty CumQty LeavesQty [FIELDS]}. Its
   * ExecID is its index, and its LastQty the change of CumQty.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "filled, A A X 100 0 100; 0 0 X 100 0 100; F 1 X 100 20 80; F 1 X 100 30 70; F 2 X 100 100 0",
    "done for day, 0 0 X 100 0 100; F 1 X 100 20 80; 3 3 X 100 20 0; B B X 100 20 0",
    "rejected while pending, A A X 100 0 100; 8 8 X 100 0 0",
    "canceled, 0 0 X 100 0 100; 6 6 Y 100 0 100 41=X; 4 4 Y 100 0 0 41=X",
    "fills during cancel, 0 0 X 100 0 100; F 1 X 100 20 80; 6 6 Y 100 20 80 41=X; F 6 X 100 60 40;"
        + " 4 4 Y 100 60 0 41=X",
    "filled before cancel, 0 0 X 100 0 100; 6 6 Y 100 0 100 41=X; F 6 X 100 100 0",
    "cancel before acknowledgement, 6 6 Y 100 0 100 41=X; 0 0 X 100 0 100; 4 4 Y 100 0 0 41=X",
    "increase, 0 0 X 100 0 100; E E Y 100 0 100 41=X; 5 0 Y 110 0 110 41=X; F 1 Y 110 10 100",
    "fills during increase, 0 0 X 100 0 100; E E Y 100 0 100 41=X; F E X 100 11 89; 5 1 Y 120 11"
        + " 109 41=X; F 2 Y 120 120 0",
    "increase of filled order, 0 0 X 100 0 100; F 2 X 100 100 0; E E Y 100 100 0 41=X; 5 1 Y 120"
        + " 100 20 41=X; F 2 Y 120 120 0",
    "decrease, 0 0 X 100 0 100; F 1 X 100 15 85; E E Y 100 15 85 41=X; 5 1 Y 80 15 65 41=X; F 2 Y"
        + " 80 80 0",
    "decrease to CumQty, 0 0 X 100 0 100; F 1 X 100 70 30; 5 2 Y 70 70 0 41=X",
    "chained replacements, 0 0 X 100 0 100; E E Y 100 0 100 41=X; E E Z 100 0 100 41=X; F E X 100"
        + " 10 90; 5 E Y 80 10 70 41=X; 5 1 Z 70 10 60 41=Y; F 2 Z 70 70 0",
    "unsolicited changes, 0 0 X 100 0 100; D 0 X 110 0 110; F 1 X 110 10 100; D 1 X 90 10 80; 4 4 X"
        + " 90 10 0",
    "duplicate ClOrdID, 0 0 X 100 0 100; F 1 X 100 10 90; 8 1 X 100 10 90 103=6",
    "status replies, I A X 100 0 100; 0 0 X 100 0 100; F 1 X 100 20 80; I 1 X 100 20 80; F 2 X 100"
        + " 100 0; I 2 X 100 100 0",
    "fill or kill, 0 0 X 100 0 100 59=4; 4 4 X 100 0 0 59=4",
    "immediate or cancel, F 1 X 100 10 90 59=3; 4 4 X 100 10 0 59=3",
    "bust and correction, 0 0 X 100 0 100; F 1 X 100 10 90; H 0 X 100 0 100 19=1; F 1 X 100 90 10;"
        + " G 1 X 100 90 10 19=3|32=90|31=0.9; G 1 X 100 80 20 19=4|32=80",
    "bust of filled order, 0 0 X 100 0 100; F 1 X 100 80 20; F 2 X 100 100 0; H 1 X 100 20 80 19=1;"
        + " F 2 X 100 100 0",
    "bust of canceled order, 0 0 X 100 0 100; F 1 X 100 50 50; 4 4 Y 100 50 0 41=X; H 4 X 100 0 0"
        + " 19=1; F 4 X 100 40 0",
    "stopped and suspended, 0 0 X 100 0 100; 9 9 X 100 0 100; 7 7 X 100 0 100; F 7 X 100 10 90; C C"
        + " X 100 10 0"
  })
  void followsEachReport(String name, String reports) throws Exception {
    startGateway();
    session.orderHandler = _ -> {};
    long position = 0;
    for (String prefix : List.of("own", "foreign")) {
      if (prefix.equals("own")) {
        assertEquals(RiskStatus.APPLIED, submitOrder("ownX", 100), name);
      }
      ModelOrder order = model.createOrder(prefix + "X", book, 100);
      int index = 0;
      for (String report : reports.split("; ", -1)) {
        String[] words = (report + " ").split(" ", -1);
        long change = Long.parseLong(words[4]) - order.filledQuantity;
        order.filledQuantity += change;
        position += change;
        model.sendReport(
            order,
            words[0],
            "39=%s|11=%s|38=%s|151=%s|17=%s|32=%d|31=1|%s"
                .formatted(
                    words[1],
                    prefix + words[2],
                    words[3],
                    words[5],
                    prefix + index++,
                    Math.abs(change),
                    words[6].replaceAll("^(41|19)=", "$0" + prefix)));
        assertUninterrupted(position, Long.parseLong(words[5]));
      }
      if (getReservedQuantity() > 0) {
        model.endOrder(order, "4", "11=cancel|41=" + order.clientId);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"59=1, 80, 80", "59=6, 0, 80", "59=, 80, 80", "59=0, 80, 0"})
  void doneForDayReleasesOnlyDayOrder(String terms, long leavesQuantity, long expectedQuantity)
      throws Exception {
    startGateway();
    ModelOrder order = model.createOrder("m", book, 100);
    order.terms = terms;
    model.fillOrder(order, 20, "");
    model.sendReport(order, "3", "39=3|151=" + leavesQuantity);
    model.sendReport(order, "B", "39=B|151=" + leavesQuantity);
    assertUninterrupted(20, expectedQuantity);
    model.advanceDay();
    model.sendReport(order, "D", "378=1");
    assertTrading(20, 80);
  }
}
