package io.stategrid.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.stategrid.Grid;
import io.stategrid.risk.Firm;
import io.stategrid.risk.FxRate;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.MarkAgeArguments;
import io.stategrid.risk.NameEntry;
import io.stategrid.risk.NameKind;
import io.stategrid.risk.Reconciler;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskModel;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands on a cluster that has imported a broker's file. All files are made up. */
@Timeout(120)
final class NamedImportTest {
  private static final String POSITIONS = "book,instrument,quantity,mark_price\n";

  @TempDir Path directory;
  @AutoClose private OperatedCluster cluster;

  @BeforeEach
  void importBrokerFile() throws IOException {
    cluster = new OperatedCluster(directory);
    Path file =
        Files.writeString(
            directory.resolve("broker.csv"),
            """
            Open positions
            Account;Symbol;Side;Quantity;Close;Multiplier;Currency;FXRateToBase;Position Value;Limit
            Zürich;FDAX;Long;2;18.000,5;25;EUR;1,1;900.025;2.000.000
            Zürich;AAPL;Short;0,5;200,12345678;1;USD;1;-100,06;
            Total;;;;;;;;899.924,94;
            This statement is not an invoice.
            """,
            Charset.forName("windows-1252"));
    cluster
        .runCommand(
            "import",
            file,
            "--encoding=windows-1252",
            "--column=book=Account",
            "--column=instrument=Symbol",
            "--column=mark_price=Close",
            "--base-currency=USD")
        .assertMatches(0, "total exposure 989927.4383");
  }

  @Test
  void getShowsNamesTermsAndValues() {
    cluster
        .runCommand("get", "zürich", "FDAX", "AAPL")
        .assertMatches(
            0,
            "book=Zürich",
            "exposure: 989927.4383",
            "quantity=2 mark_price=18000.5000 multiplier=25 currency=EUR fx_rate=1.1"
                + " value=990027.5000",
            "AAPL: quantity=-0.5 mark_price=200.12345678");
    cluster.runCommand("get", "Basel").assertMatches(2, "book=Basel is not a registered name");
  }

  @Test
  void exportRestoresNamesAndTermsInClusterWhereAnIdIsTaken() throws IOException {
    Path export = directory.resolve("export.csv");
    cluster.runCommand("export", export).assertMatches(0, "989927.4383");
    cluster.runCommand("import", export).assertMatches(0);
    try (OperatedCluster other =
        new OperatedCluster(Files.createDirectory(directory.resolve("other")))) {
      long takenId = new Registry(cluster.members.getMember(0)).getInstrument("FDAX").id();
      other
          .members
          .getMember(0)
          .put(
              NameEntry.TABLE,
              Firm.KEY,
              takenId,
              new NameEntry(takenId, NameKind.INSTRUMENT, "X", "", 1, 8, 4))
          .getValueOrThrow();
      other.runCommand("import", export).assertMatches(0);
      Path secondExport = directory.resolve("second.csv");
      other.runCommand("export", secondExport).assertMatches(0);
      assertEquals(Files.readString(export), Files.readString(secondExport));
    }
  }

  @Test
  void laterFileTakesRegisteredTermsAndCannotChangeThem() throws IOException {
    runOnFile("import", POSITIONS + "B,FDAX,1,100\n", "--total-exposure=2750").assertMatches(0);
    cluster.runCommand("get", "B").assertMatches(0, "exposure: 2750.0000");
    runOnFile("import", "book,instrument,qty,mark,multiplier\nC,FDAX,1,100,5\n")
        .assertMatches(2, "multiplier=25 and currency=EUR in the cluster");
    runOnFile("import", "book,limit (EUR)\nC,5\n")
        .assertMatches(2, "differs from currency=\"USD\" of the cluster");
  }

  @Test
  void refusesPoundsForInstrumentThatMayBeQuotedInPence() throws IOException {
    String header = "book,instrument,qty,mark,ccy\n";
    runOnFile("import", header + "A,VOD,10000,125,GBp\n", "--fx-rate=GBP=1.3")
        .assertMatches(0, "16250.0000");
    runOnFile("import", header + "B,VOD,10000,1.25,GBP\n")
        .assertMatches(2, "may be in hundredths", "--multiplier");
    runOnFile("import", header + "B,BP,1,400,GBX\nC,BP,1,4,gbp\n")
        .assertMatches(2, "line 3", "may be in hundredths");
    runOnFile("import", header + "B,VOD,10000,125,GBP\n", "--multiplier=VOD=0.01").assertMatches(0);
    cluster.runCommand("get", "B").assertMatches(0, "exposure: 16250.0000");
  }

  @Test
  void importOfExportKeepsExpiredRate() throws InterruptedException, IOException {
    Grid grid = cluster.members.getMember(0);
    Registry registry = new Registry(grid);
    FxRate expectedRate = registry.findFxRate("EUR");
    grid.update(RiskModel.SET_MAX_MARK_AGE, registry.getBookId("Zürich"), new MarkAgeArguments(1))
        .getValueOrThrow();
    cluster.waitForOutput("no valid mark", "get", "Zürich", "FDAX");
    Path export = directory.resolve("export.csv");
    cluster.runCommand("export", export).assertMatches(0);
    cluster.runCommand("import", export).assertMatches(0);
    assertEquals(expectedRate, registry.findFxRate("EUR"));
    try (OperatedCluster other =
        new OperatedCluster(Files.createDirectory(directory.resolve("other")))) {
      other.runCommand("import", export).assertMatches(0);
      Registry otherRegistry = new Registry(other.members.getMember(0));
      assertEquals(new FxRate("EUR", expectedRate.rate(), 1), otherRegistry.findFxRate("EUR"));
      FxRate newRate = otherRegistry.setFxRate(FxRate.of("EUR", new BigDecimal("1.2")));
      other.runCommand("import", export, "--overwrite").assertMatches(0);
      assertEquals(newRate, otherRegistry.findFxRate("EUR"));
    }
  }

  @Test
  void otherRateNeedsOverwrite() throws IOException {
    String text = "book,instrument,qty,mark,ccy,fx_rate\nZürich,FDAX,2,100,EUR,1.2\n";
    runOnFile("import", text, "--partial")
        .assertMatches(
            1,
            "currency=EUR: fx_rate is 1.2 in the file, but 1.1",
            "book=Zürich instrument=FDAX: mark_price is 100.0000");
    runOnFile("import", text, "--overwrite", "--as-of=now").assertMatches(0);
    cluster.runCommand("get", "Zürich").assertMatches(0, "exposure: 6000.0000");
  }

  @Test
  void numberBecomesNameUnlessBookHoldsItAsId() throws IOException {
    runOnFile("import", POSITIONS + "1,7,1,1\n").assertMatches(0);
    runOnFile("import", POSITIONS + "2,7,1,1\n", "--instrument-names")
        .assertMatches(2, "book=1 holds it as an id");
    new Registry(cluster.members.getMember(0))
        .registerInstrument(new Instrument("7203", "", BigDecimal.TEN));
    runOnFile("import", POSITIONS + "2,7203,3,1\n").assertMatches(0);
    cluster.runCommand("get", 2, 7203).assertMatches(0, "exposure: 30.0000", "7203: quantity=3 ");
  }

  @Test
  void paddedCodeIsNameUnlessClusterUsesItsNumberAsId() throws IOException {
    String header = "book,instrument,quantity,mark_price,limit\n";
    Registry registry = new Registry(cluster.members.getMember(0));
    runOnFile("import", header + "8123456,700,0,50,1000\n").assertMatches(0);
    assertThrows(IllegalArgumentException.class, () -> registry.getBookId("08123456"));
    assertThrows(IllegalArgumentException.class, () -> registry.getInstrument("0700"));
    assertThrows(IllegalArgumentException.class, () -> registry.getDeskId("+5"));
    runOnFile("import", header + "08123456,7,1,50,1000\n")
        .assertMatches(2, "has the id 8123456", "limit of 0");
    runOnFile("import", header + "B,0700,1,50,1000\n")
        .assertMatches(2, "has the id 700 in book=8123456");
    cluster
        .runCommand("set-limit", "--book=08123456", "--create", "--net=5")
        .assertMatches(2, "has the id 8123456");
    cluster.runCommand("set-limit", "--desk=5", "--add-books=8123456").assertMatches(0);
    assertThrows(IllegalArgumentException.class, () -> registry.registerDesk("05"));

    runOnFile("import", header + "8123456,700,0,0,0\n", "--overwrite", "--partial", "--as-of=now")
        .assertMatches(0);
    runOnFile("import", header + "08123456,0700,2,50,1000\n").assertMatches(0);
    cluster
        .runCommand("get", "08123456", "0700")
        .assertMatches(0, "book=08123456", "0700: quantity=2 ");
  }

  @Test
  void limitOnForeignRowNeedsBaseCurrencyOnlyIfItIsNew() throws IOException {
    String text = "book,instrument,qty,mark,ccy,limit\nB,FDAX,1,100,EUR,%d\n";
    runOnFile("import", text.formatted(5000)).assertMatches(2, "pass --base-currency USD");
    runOnFile("import", text.formatted(5000), "--base-currency=USD").assertMatches(0);
    runOnFile("import", text.formatted(5000)).assertMatches(0);
    runOnFile("import", text.formatted(6000), "--overwrite", "--as-of=now")
        .assertMatches(2, "pass --base-currency USD");
  }

  @Test
  void importNamesExpiredRateOfCluster() throws IOException, InterruptedException {
    Grid grid = cluster.members.getMember(0);
    grid.update(
            RiskModel.SET_MAX_MARK_AGE,
            new Registry(grid).getBookId("Zürich"),
            new MarkAgeArguments(1))
        .getValueOrThrow();
    cluster.waitForOutput("fx_rate has expired", "get", "Zürich", "FDAX");
    String text = POSITIONS + "Zürich,FDAX,2,100\n";
    runOnFile("import", text, "--overwrite", "--as-of=now")
        .assertMatches(0, "rates of [EUR] have expired in the books [Zürich]");
    String output = runOnFile("import", text, "--fx-rate=EUR=1.1").text();
    assertFalse(output.contains("expired"), output);
  }

  @Test
  void fundHoldingsWithOptionsHaveTheirMarketValue() throws IOException {
    runOnFile(
            "import",
            """
            Date,StockTicker,CUSIP,SecurityName,Shares,Price,MarketValue,Weightings,NetAssets
            01/08/2027,ACME,00000A101,Acme Corp,30000,10.33,310000.00,24.1%,1283735.55
            01/08/2027,ACME 270219C00011000,,ACME 02/19/2027 11 C,-300,0.42,-12600.00,-1.0%,1283735.55
            01/08/2027,,000000AA1,Treasury Bill 06/10/2027,1000000,98.512345,985123.45,76.8%,1283735.55
            01/08/2027,Cash&Other,Cash&Other,Cash & Other,1212.1,1,1212.10,0.1%,1283735.55

            "Holdings are subject to change, and are no recommendation."
            """,
            "--book=ACMY",
            "--column=instrument=StockTicker",
            "--column=instrument=CUSIP",
            "--column=quantity=Shares",
            "--derive-multipliers",
            "--ignore-other-columns")
        .assertMatches(0, "The market values add up to 1283735.5500");
    cluster
        .runCommand("get", "ACMY", "ACME 270219C00011000")
        .assertMatches(0, "exposure: 1283735.5499", "multiplier=100 value=-12600.0000");
  }

  @Test
  void statementBooksNamedTradeWithItsTerms() throws IOException {
    runOnFile("import", "book,limit\nB,1000000\n").assertMatches(0);
    Grid grid = cluster.members.getMember(0);
    new Reconciler(grid, OperatedCluster.MODEL, "V").suspendBook(new Registry(grid).getBookId("B"));
    cluster.runCommand("reconcile", "--book=B").assertMatches(1, "book=B: source=V awaits");
    String text =
        "record_type,Account,instrument,side,quantity,price,execution_id,trade_date,time\n"
            + "trade,B,%s,buy,0.25,100.00001,e1,2027-01-08,"
            + Instant.now()
            + "\n";
    String[] options = {"--source=V", "--as-of=now", "--row-count=1", "--column=book=Account"};
    runOnFile("reconcile", text.formatted("FESX"), options)
        .assertMatches(2, "is not a registered name");
    runOnFile("reconcile", text.formatted("FDAX"), options).assertMatches(0);
    cluster.runCommand("get", "B").assertMatches(0, "exposure: 687.5001");
  }

  @Test
  void cashWithoutDescriptionNeedsTotalOnlyUntilItsNameIsRegistered() throws IOException {
    String text = "book,instrument,quantity,mark_price,value\nB,X,4,200,800\nB,Sweep,,,70\n";
    runOnFile("import", text, "--derive-prices").assertMatches(2, "line 3", "--total-exposure");
    runOnFile("import", text, "--derive-prices", "--total-exposure=800")
        .assertMatches(2, "the rows give 870");
    runOnFile("import", text, "--derive-prices", "--total-exposure=870").assertMatches(0);
    runOnFile("import", text, "--derive-prices").assertMatches(0, "total exposure 870");
  }

  @Test
  void tickerWithSumOfAdjacentRowsNeedsTotalOnlyUntilItIsRegistered() throws IOException {
    String text = "book,instrument,quantity,mark_price\nB,X,1,2\nB,Y,2,2\nB,SUM,3,9\nB,Z,7,1\n";
    runOnFile("import", text).assertMatches(2, "line 4", "--total-quantity");
    runOnFile("import", text, "--total-quantity=10").assertMatches(2, "the rows give 13");
    runOnFile("import", text, "--total-quantity=13").assertMatches(0);
    runOnFile("import", text).assertMatches(0, "total exposure 40");
  }

  private OperatedCluster.Result runOnFile(String command, String text, String... options)
      throws IOException {
    Path file = Files.writeString(Files.createTempFile(directory, command, ".csv"), text);
    return cluster.runCommand(
        Stream.concat(Stream.of(command, file), Stream.of(options)).toArray());
  }
}
