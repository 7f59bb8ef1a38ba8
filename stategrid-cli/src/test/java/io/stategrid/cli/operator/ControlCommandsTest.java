package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.stategrid.Grid;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.OrderArguments;
import io.stategrid.risk.OrderChecker;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskStatus;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The book EQ-1 of the desk Equities trades a future with a multiplier of 50 at a mark of 100. */
@Timeout(180)
class ControlCommandsTest {
  private OperatedCluster cluster;
  private OrderChecker checker;
  private Instrument future;
  private long book;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new OperatedCluster(directory);
    runCommand("set-limit --book EQ-1 --create --net 1000000").assertMatches(0, "book=EQ-1");
    runCommand("set-limit --desk Equities --add-books EQ-1 --net 50000").assertMatches(0);
    Grid grid = cluster.members.getMember(0);
    Registry registry = new Registry(grid);
    book = registry.getBookId("EQ-1");
    future = registry.registerInstrument(new Instrument("ESH7", "", new BigDecimal(50)));
    registry.addInstrument(book, future);
    long price = future.encodePrice(new BigDecimal(100));
    grid.update(RiskModel.MARK, book, new MarkArguments(future.id(), price, 1, true))
        .getValueOrThrow();
    checker = new OrderChecker(grid);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void importOfExportHaltsBookOnlyWhereItLacksItsOtherLimits(@TempDir Path directory)
      throws IOException {
    runCommand("set-limit --book PLAIN --create --net 5").assertMatches(0);
    Path export = directory.resolve("export.csv");
    cluster.runCommand("export", export).assertMatches(0, "export.csv.limits.json");
    Files.delete(directory.resolve("export.csv.limits.json"));
    cluster.runCommand("import", export).assertMatches(0);
    runCommand("reconcile").assertMatches(0);
    try (OperatedCluster other = new OperatedCluster(directory)) {
      other.runCommand("import", export).assertMatches(0, "other limits or halts: [EQ-1]");
      other.runCommand("reconcile").assertMatches(1, "book=EQ-1: it is halted", "1 of 2 books");
      other.runCommand("import", export).assertMatches(0);
      other.runCommand("set-limit", "--desk=Equities", "--add-books=EQ-1").assertMatches(0);
      other.runCommand("reconcile", "--clear-halt", "--book=EQ-1").assertMatches(0);
      other.runCommand("import", export).assertMatches(0);
      other.runCommand("reconcile").assertMatches(0);
    }
  }

  @Test
  void importOfExportRestoresHierarchyLimitsAndHalts(@TempDir Path directory) throws IOException {
    new Registry(cluster.members.getMember(0))
        .registerInstrument(new Instrument("UNHELD", "", BigDecimal.TEN));
    runCommand("set-limit --book EQ-1 --gross 9 --max-order 4 --collar 2.5% --position UNHELD=1.5")
        .assertMatches(0);
    runCommand("set-limit --book 7 --create --net 5").assertMatches(0);
    runCommand("set-limit --firm --add-books 7 --gross 800").assertMatches(0);
    runCommand("halt --book 7 --reason news").assertMatches(0);
    runCommand("halt --desk Equities --reason margin --reduce-only").assertMatches(0);
    Path export = directory.resolve("export.csv");
    cluster.runCommand("export", export).assertMatches(0);
    try (OperatedCluster other = new OperatedCluster(directory)) {
      other.runCommand("import", export).assertMatches(0, "Set the hierarchy");
      for (String scope : List.of("--firm", "--desk=Equities", "--book=EQ-1", "--book=7")) {
        assertEquals(
            cluster.runCommand("limits", scope).text().replaceAll("since \\S+", ""),
            other.runCommand("limits", scope).text().replaceAll("since \\S+", ""));
      }
      other.runCommand("import", export).assertMatches(0);
    }
  }

  @Test
  void limitsFileOfAnotherExportResumesNoBook(@TempDir Path directory) throws IOException {
    Path export = directory.resolve("export.csv");
    Path limitsPath = directory.resolve("export.csv.limits.json");
    cluster.runCommand("export", export).assertMatches(0);
    byte[] olderLimits = Files.readAllBytes(limitsPath);
    runCommand("halt --desk Equities --reason news").assertMatches(0);
    runCommand("set-limit --book PLAIN --create --net 5").assertMatches(0);
    cluster.runCommand("export", export).assertMatches(0);
    Files.write(limitsPath, olderLimits);
    try (OperatedCluster other = new OperatedCluster(directory)) {
      other.runCommand("import", export).assertMatches(0, "These books are halted", "Ignoring");
      other.runCommand("reconcile").assertMatches(1, "EQ-1");
    }
  }

  @Test
  void limitsFileOfExportBeforeHaltOfDeskResumesNoBook(@TempDir Path directory) throws IOException {
    Path export = directory.resolve("export.csv");
    Path limitsPath = directory.resolve("export.csv.limits.json");
    cluster.runCommand("export", export).assertMatches(0);
    byte[] olderLimits = Files.readAllBytes(limitsPath);
    runCommand("halt --desk Equities --reason news").assertMatches(0);
    cluster.runCommand("export", export).assertMatches(0);
    Files.write(limitsPath, olderLimits);
    try (OperatedCluster other = new OperatedCluster(directory)) {
      other.runCommand("import", export).assertMatches(0, "These books are halted", "Ignoring");
    }
  }

  @Test
  void importOfExportComparesAndOverwritesLimitsOfDesk(@TempDir Path directory) throws IOException {
    Path export = directory.resolve("export.csv");
    cluster.runCommand("export", export).assertMatches(0);
    try (OperatedCluster standby = new OperatedCluster(directory)) {
      standby.runCommand("import", export, "--name=monday").assertMatches(0);
      runCommand("set-limit --desk Equities --net 7 --gross 9").assertMatches(0);
      runCommand("halt --desk Equities --reason news").assertMatches(0);
      cluster.runCommand("export", export).assertMatches(0);

      standby
          .runCommand("import", export)
          .assertMatches(1, "desk=Equities: net_limit is 7.0000 in the file", "--overwrite");
      standby.runCommand("import", export, "--overwrite", "--as-of=now").assertMatches(0);
      standby
          .runCommand("limits", "--desk=Equities")
          .assertMatches(0, "net_limit=7 gross_limit=9", "news");
    }
  }

  @Test
  void overwriteKeepsFullHaltThatExportHasAsReduceOnly(@TempDir Path directory) {
    Path export = directory.resolve("export.csv");
    runCommand("halt --desk Equities --reason feed --reduce-only").assertMatches(0);
    cluster.runCommand("export", export).assertMatches(0);
    runCommand("halt --desk Equities --reason feed").assertMatches(0);
    runCommand("set-limit --desk Equities --net 7").assertMatches(0);

    cluster.runCommand("import", export, "--overwrite", "--as-of=now").assertMatches(0);

    runCommand("limits --desk Equities")
        .assertMatches(0, "net_limit=50000", "desk=Equities is halted");
  }

  @Test
  void importOfExportRestoresEmptyDeskFirmLimitAndDetachedBook(@TempDir Path directory)
      throws IOException {
    runCommand("set-limit --desk Equities --net 7").assertMatches(0);
    runCommand("halt --desk Equities --reason audit").assertMatches(0);
    runCommand("set-limit --desk Equities --remove-books EQ-1").assertMatches(0);
    runCommand("set-limit --book EQ-1 --detach").assertMatches(0);
    runCommand("set-limit --firm --net 9").assertMatches(0);
    Path export = directory.resolve("export.csv");
    cluster.runCommand("export", export).assertMatches(0);
    try (OperatedCluster other = new OperatedCluster(directory)) {
      other.runCommand("import", export).assertMatches(0);
      other.runCommand("limits", "--desk=Equities").assertMatches(0, "net_limit=7", "audit");
      other.runCommand("limits", "--firm").assertMatches(0, "net_limit=9");
      assertEquals(
          RiskStatus.APPLIED,
          other
              .members
              .getMember(0)
              .update(RiskModel.RESERVE, book, new AmountArguments(1))
              .value()
              .status());
    }
  }

  @Test
  void setsLimitsAndListsAndClosesOrders() {
    runCommand(
            "set-limit --book EQ-1 --gross 90000 --max-order 40000 --collar 2.5% --position"
                + " ESH7=12.5")
        .assertMatches(0);
    assertEquals(RiskStatus.ORDER_TOO_LARGE, reserveOrder("a", "8.1", "100"));
    assertEquals(RiskStatus.PRICE_OUTSIDE_COLLAR, reserveOrder("a", "1", "97.49"));
    assertEquals(RiskStatus.APPLIED, reserveOrder("a", "7.5", "97.5"));
    assertEquals(RiskStatus.POSITION_LIMIT_EXCEEDED, reserveOrder("b", "5.1", "100"));
    assertEquals(RiskStatus.LIMIT_EXCEEDED, reserveOrder("b", "2.6", "100"));
    runCommand("limits --book EQ-1")
        .assertMatches(
            0,
            "book=EQ-1 net_limit=1000000 gross_limit=90000 worst_long=37500 worst_short=0",
            "max_order=40000 collar=2.5%, in desk=Equities",
            "instrument=ESH7 max_position=12.5");
    runCommand("orders --desk Equities")
        .assertMatches(0, "book=EQ-1 instrument=ESH7 quantity=7.5 reserved_price=100.0000 order=a");
    runCommand("close-order --book EQ-1 a c")
        .assertMatches(1, "order=a is closed", "order=c is not reserved");
    runCommand("set-limit --desk Equities --net none").assertMatches(0);
    runCommand("limits").assertMatches(0, "desk=Equities net_limit=none", "books=EQ-1");
    assertEquals(RiskStatus.APPLIED, reserveOrder("c", "8", "100"));
    runCommand("orders").assertMatches(0, "order=c", "1 orders are reserved");
  }

  @Test
  void resumesEachHaltSeparately() {
    runCommand("set-limit --book 5 --create --net 10").assertMatches(0);
    runCommand("halt --firm --reason outage").assertMatches(0, "firm is halted since");
    runCommand("halt --firm --reason margin --reduce-only").assertMatches(0, "is reduce-only");
    runCommand("limits --book 5").assertMatches(0, "book=5 is halted", "firm: outage");
    assertEquals(RiskStatus.HALTED, reserveOrder("a", "1", "100"));
    runCommand("resume --firm").assertMatches(2, "firm has 2 halts");
    runCommand("resume --firm --reason outage").assertMatches(1, "Cleared", "margin");
    assertEquals(RiskStatus.REDUCE_ONLY, reserveOrder("a", "1", "100"));
    runCommand("resume --book EQ-1").assertMatches(1, "has no halt", "firm is reduce-only");
    runCommand("resume --firm").assertMatches(0, "Cleared the halt of firm: margin");
    runCommand("resume --book 5").assertMatches(0, "book=5 has no halt");
    assertEquals(RiskStatus.APPLIED, reserveOrder("b", "1", "100"));
  }

  @Test
  void bookLeavesItsDeskOnlyByMove() {
    runCommand("set-limit --firm --add-books EQ-1").assertMatches(0);
    runCommand("set-limit --desk Equites --add-books EQ-1")
        .assertMatches(2, "book=EQ-1 is in desk=Equities");
    runCommand("limits --desk Equites").assertMatches(2, "not a registered name");
    assertEquals(RiskStatus.LIMIT_EXCEEDED, reserveOrder("a", "11", "100"));
    runCommand("set-limit --desk Rates --move-books EQ-1")
        .assertMatches(0, "Moved book=EQ-1 from desk=Equities to desk=Rates");
    runCommand("set-limit --desk Equities --remove-books EQ-1")
        .assertMatches(2, "the removed book=EQ-1");
    runCommand("halt --desk Equities --reason news").assertMatches(1, "is halted", "has no books");
    runCommand("limits")
        .assertMatches(0, "desk=Equities is halted", "desk=Equities net_limit=50000");
    assertEquals(RiskStatus.APPLIED, reserveOrder("b", "11", "100"));
    runCommand("set-limit --desk Equities --move-books EQ-1").assertMatches(0);
    assertEquals(RiskStatus.HALTED, reserveOrder("c", "1", "100"));
  }

  @Test
  void firmHaltBindsBookThatIsCreatedLater() {
    runCommand("halt --firm --reason outage").assertMatches(0);
    Grid grid = cluster.members.getMember(1);
    grid.update(RiskModel.CREATE_BOOK, 5, new AmountArguments(10)).getValueOrThrow();
    assertEquals(
        RiskStatus.HALTED,
        grid.update(RiskModel.RESERVE, 5, new AmountArguments(1)).value().status());
    runCommand("resume --firm").assertMatches(0);
    grid.update(RiskModel.RESERVE, 5, new AmountArguments(1)).getValueOrThrow();
  }

  @Test
  void stopFreesAllowanceOfLiveHolder() throws InterruptedException {
    checker.openAllowance(book, "gateway-1", 2000_0000);
    cluster.waitForOutput("state=active held=2000 ", "allowances");
    runCommand("stop").assertMatches(0, "Stopping 3 members", "has stopped");
    checker.closeAllowance(book);
    for (int index = 0; index < 3; index++) {
      cluster.members.crash(index);
    }
    cluster.members.restartStoppedMembers();
    runCommand("allowances").assertMatches(0, "0 allowances");
  }

  @Test
  void getShowsHaltsOfParents() {
    runCommand("halt --firm --reason margin --reduce-only").assertMatches(0);
    runCommand("get EQ-1").assertMatches(0, "halted=false", "firm is reduce-only");
    runCommand("halt --desk Equities --reason news").assertMatches(0);
    runCommand("get EQ-1")
        .assertMatches(0, "halted=true", "new orders: rejected", "desk=Equities is halted");
  }

  @Test
  void revokesAndReleasesAllowanceOfCrashedProcess() throws InterruptedException {
    OrderChecker holder = new OrderChecker(cluster.members.getMember(2));
    long id = holder.openAllowance(book, "gateway-1", 2000_0000);
    cluster.waitForOutput("id=" + id + " state=active held=2000 ", "allowances");
    cluster.members.crash(2);
    cluster.members.restartStoppedMembers();
    assertEquals(RiskStatus.LIMIT_EXCEEDED, reserveOrder("a", "10", "100"));
    runCommand("allowances --release gateway-1").assertMatches(1, "0 allowances", "--revoke first");
    runCommand("allowances --desk Equities --revoke gateway-1").assertMatches(0, "state=revoked");
    String release = "allowances --book EQ-1 --release " + id;
    runCommand(release).assertMatches(2, "may cover unrecorded orders", "--no-working-orders");
    assertEquals(RiskStatus.LIMIT_EXCEEDED, reserveOrder("c", "10", "100"));
    runCommand(release + " --working-order ESH7,10").assertMatches(2, "must be INSTRUMENT,");
    runCommand("allowances --release gateway-1 --working-order ESH7,10,100,unrecorded")
        .assertMatches(2, "needs --release and --book");
    runCommand(release + " --working-order ESH7,10,100,unrecorded")
        .assertMatches(0, "state=released");
    runCommand("close-order --book EQ-1 unrecorded").assertMatches(0);
    assertEquals(RiskStatus.APPLIED, reserveOrder("b", "10", "100"));
  }

  @Test
  void argumentWithAtSignReadsNoFile(@TempDir Path directory) throws IOException {
    String reason = "@" + Files.writeString(directory.resolve("reason"), "content");
    cluster.runCommand("halt", "--firm", "--reason", reason).assertMatches(0, reason);
  }

  @Test
  void refusesBadInput() {
    runCommand("halt --desk Equity --reason x").assertMatches(2, "Equity");
    runCommand("halt --book 77 --reason x").assertMatches(2, "book=77 has no limit");
    runCommand("halt --reason x").assertMatches(2, "--firm");
    runCommand("set-limit --firm --net 1,000").assertMatches(2, "no thousands separators");
    runCommand("set-limit --firm --collar 1").assertMatches(2, "only a book");
    runCommand("set-limit --book NEW --create --net 5 --add-books EQ-1")
        .assertMatches(2, "only a desk");
    runCommand("set-limit --book NEW --net 5").assertMatches(2, "pass --create");
    runCommand("limits --book NEW").assertMatches(2, "not a registered name");
    runCommand("halt --firm --reason x --timeout 0s").assertMatches(2, "--timeout=0s");
    runCommand("orders --book 77").assertMatches(2, "book=77");
    assertEquals(RiskStatus.APPLIED, reserveOrder("a", "1", "100"));
  }

  private OperatedCluster.Result runCommand(String line) {
    return cluster.runCommand((Object[]) line.split(" "));
  }

  @Test
  void checkerRefusesNumbersOfReleasedCallForNamedInstrument() {
    OrderArguments order = new OrderArguments(future.id(), 100, 1_0000, "a");
    assertThrows(IllegalArgumentException.class, () -> checker.reserveOrder(book, order));
    assertThrows(IllegalArgumentException.class, () -> checker.verifyOrder(book, order));
  }

  private RiskStatus reserveOrder(String orderId, String quantity, String price) {
    OrderArguments order =
        new OrderArguments(future, new BigDecimal(quantity), new BigDecimal(price), orderId);
    return checker.reserveOrder(book, order).status();
  }
}
