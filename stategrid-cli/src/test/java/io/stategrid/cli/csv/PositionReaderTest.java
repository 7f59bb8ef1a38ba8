package io.stategrid.cli.csv;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("StringConcatToTextBlock") // The line endings are under test.
class PositionReaderTest {
  private static final String HEADER = "book,instrument,quantity,mark_price,limit\n";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADER + "1,7,-1200,1234.5,9000\n2,,,,5\n",
        "\ufeffPositions, \"final\"\r\n\r\n"
            + "Book ID;Instrument;Qty;Mark Price;Limit;\r\n"
            + "1;7;-1.200;1.234,50;9.000;\r\n"
            + ";;;;\r\n"
            + "2;;;;5",
        "sep=\t\n"
            + "LIMIT\tMarkPrice\tdesk\tquantity\tinstrument\tbook\n"
            + "9 000\t$1,234.50\tx\t(1,200)\t7\t1\n"
            + "5\t\t\t\t\t2\n",
        HEADER + " 1 , \"7\" ,1200-,\"1,234.5000000\"\n1,,,,9'000\n2,,,,+5.0\n",
        "book|instrument|quantity|mark_price|limit\r"
            + "1|7|\u22121\u00a0200|1234,5 \u20ac|9000\r"
            + "2||||5\r"
      })
  void readsEverySpellingAsTheSameBooks(String text) throws IOException {
    Path output = directory.resolve("output.csv");
    PositionWriter.writeFile(output, readText(text, null));
    assertEquals(
        List.of(
            HEADER.strip() + ",file_quantity,row_count",
            "1,7,-1200,1234.5000,9000.0000,-1200,2",
            "2,,,,5.0000,-1200,2"),
        Files.readAllLines(output));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1,7,5,1.234|line 2: mark_price="1.234" is ambiguous
          1,7,"1,000",2|line 2: quantity="1,000" is ambiguous
          1,7,5,1.5;1,8,5,"1,5"|line 3: mark_price="1,5" does not fit the file's decimal separator '.'
          1,7,5,1.00001|has more than 4 decimal places
          1,7,5.5,1|quantity="5.5" is not a whole number
          1,1.23457E+15,5,1|has an exponent
          1,7,9223372036854775808,1|does not fit 64 bits
          1,7,9223372036854775807,1|overflows the exposure of book=1
          1,7,1,000,2.5,9|line 2: it has more fields than the header
          1,7,5|mark_price is empty
          1,7,--5,1|is not a number
          1,7,1$5,1|is not a number
          Subtotal,,5,|book="Subtotal" marks a total row
          1,7.0,5,1|instrument="7.0" is no id
          +1,7,5,1|book="+1" is no id
          -0,7,5,1|book="-0" is no id
          1,"1,234",5,1.5|instrument="1,234" is no id
          1,7,5,1;Total,,6,|line 3: quantity=6 is declared, but the rows give 5
          1,7,5,1;Total,2,5,|line 3: row_count=2 is declared, but the rows give 1
          1,7,5,1;Total,,5,;Total,,5,|remove the subtotals
          1,7,5,1;;1,7,6,1|line 4: book=1 instrument=7 is a duplicate of line 2
          1,7,5,1,9;1,8,5,1,8|differs from the book's limit on line 2
          1,7,5,1,-9|must not be negative
          1,7,5,"1|not valid CSV
          ;|has no rows
          """)
  void namesLineAndCauseOfError(String lines, String expected) {
    assertError(HEADER + lines.replace(';', '\n'), expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Limits in EUR million",
        "Limits in USD thousand",
        "Limits ($ million)",
        "Quantities in 1000s",
        "Prices in % of par",
        "All amounts in TEUR",
        "Limits in kUSD",
        "Limits in Mio. EUR",
        "in CHF 1'000",
        "(in CHF 1\u2019000)",
        "in 1 000 EUR",
        "in 1\u202f000 \u20ac",
        "in 1'000",
        "in CHF 1'000,31.12.2026",
        "in 1'000,2027-01-08",
        "in CHF 1'000 31.12.2026",
        "in CHF 1,000",
        "in Euro 1.000.000",
        "Report (CHF 1'000)",
        "Positions and limits in 1'000 CHF",
        "Positions and limits in EUR 1.000",
        "Quantities in 1,000s"
      })
  void refusesScaleAboveHeader(String title) {
    assertError(title + "\n" + HEADER + "1,7,100,98.5,50\n", "gives the unit");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CHF 1'000",
        "in US$ 1,000",
        "Fr. 1'000.00",
        "Swiss francs 1 000 000",
        "EUR1000",
        "Positions above CHF 1'000",
        "Positions in 1 000 books",
        "Positions in USD 1000 rows",
        "Positions in USD,1000",
        "Positions in RUI 1000",
        "Positions in top 1000 stocks",
        "US equities (Top 1000)",
        "Positions in all 1000 accounts",
        "Positions of books (1000, 1001, 1002)",
        "Default limit (USD 1,000,000 per book)",
        "Rasmore Capital (1000000)"
      })
  void refusesPowerOfThousandInAnySpelling(String title) {
    refusesScaleAboveHeader(title);
  }

  @Test
  void refusesFileThatEndsWithinRow() throws IOException {
    String text = HEADER + "1,7,100,10.0000,5000.0000\n2,7,100,12";
    assertError(text, "line 3: the file ends within this row");
    assertEquals(2, readText(text + "\n", null).getPositionCount());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "5", "5000", "5000.", "5000.000"})
  void refusesFileThatEndsWithinLastField(String limit) {
    assertError(HEADER + "1,7,100,10.0000,5000.0000\n2,7,100,10.0000," + limit, "the file ends");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HEADER + "1,7,1,10.50,900\n1,8,1,11.25\n1,9,1,1",
        HEADER + "1,7,1,10,900\n1,8,1,11,900\n2,9,1,1,",
        "book,instrument,qty,mark,limit,has_executions\n1,7,1,10,900,1\n2,7,1,10,900,",
        "book;instrument;qty;mark\n1;7;1;1.234,50\n1;8;1;1.234",
        "book,instrument,mark,qty\n1,7,1,100.00-\n1,8,1,100.00",
        "book,instrument,mark,qty\n1,7,1,5\u2212\n1,8,1,5\n1,9,1,100"
      })
  void refusesLastFieldThatIsShorterThanFormatOfItsColumn(String text) throws IOException {
    assertError(text, "the file ends");
    assertTrue(readText(text + "\n", null).getPositionCount() > 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,7,1,10.0000,900.0000\n2,7,1,10.0000,50.0000",
        "1,7,1,101.25\n1,8,1,99.5",
        "1,7,1,10.50,900.00\n1,8,1,11.25,",
        "1,7,1,10,\n2,7,1,10,",
        "1,7,1,10.00-\n2,7,1,10.00-"
      })
  void readsCompleteFileWithoutLineEnd(String rows) throws IOException {
    assertEquals(2, readText(HEADER + rows, null).getPositionCount());
  }

  @Test
  void refusesFileThatEndsWithinWholeNumber() {
    assertError(
        HEADER + "Total,,,,10000\n1,7,100,10,5000\n2,7,100,10,50", "limit=10000 is declared");
  }

  @Test
  void refusesEveryPrefixOfExport() throws IOException {
    Path export = directory.resolve("export.csv");
    PositionWriter.writeFile(
        export, readText(HEADER + "1,7,100,10,5000\n2,7,0,0,\n3,,,,1\n", null));
    String text = Files.readString(export).strip();
    assertEquals(3, readText(text, null).rowCount());
    for (int length = 0; length < text.length(); length++) {
      String prefix = text.substring(0, length);
      assertThrows(IllegalArgumentException.class, () -> readText(prefix, null), prefix);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total,2,3,,900", "GRAND TOTAL:,,3,3,1800"})
  void readsFileWithMatchingTotalRow(String row) throws IOException {
    assertEquals(2, readText(HEADER + "1,7,5,1,900\n1,8,-2,2,900\n" + row, null).rowCount());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Limits in grand",
        "Amounts in USD mil",
        "All figures are stated in ths. EUR",
        "Limits in 10^6",
        "Prices quoted in 32nds",
        "Quantities in dozens",
        "Limits (EUR mill.)",
        "Qty per board lot",
        "Limits \u00d7 1000",
        "Limits * 1e6",
        "Prices / 100",
        "Unit: 1000",
        "Scale: 3",
        "000 omitted",
        "Divide by 100",
        "Limits in Tsd. EUR",
        "Montants en milliers d'euros",
        "Importes en miles de euros",
        "\u5358\u4f4d:\u5343\u5186",
        "USD MM",
        "EUR mil",
        "Limits in 1 000 EUR",
        "Werte in Mrd. EUR",
        "Limits in usd m",
        "Limits in dollars m",
        "Limits in USD grand",
        "Limits in USD B",
        "Limits in $b",
        "Limits in pounds sterling k",
        "Quantities in shares k",
        "Prices in USD per lot",
        "\"Limits in USD, m\"",
        "Limits in USD (B)",
        "Limits in USD - mn",
        "usd m",
        "Euro m",
        "USD_k",
        "USD tn",
        "EUR (b)",
        "qty (m)",
        "Limits: USD [m]",
        "USD m desk 4",
        "Limits in USD 10000000",
        "Limits in USD decamillions"
      })
  void refusesScaleInAnyWordingThatNamesFiguresOrFactor(String title) {
    assertError(title + "\n" + HEADER + "1,7,100,98.5,50\n", "gives the unit");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Rasmore Capital - Positions and limits as of 08/01/2027",
        "All amounts in USD",
        "Amounts in US dollars, quantities in shares",
        "Positions and limits (final)",
        "Limits (2027-01-08)",
        "Closing prices (8 Jan 2027)",
        "Limits per book",
        "Business unit: Equities",
        "Positions in London books",
        "Prices in EUR as of 8 January",
        "Positions / Limits / Marks",
        "Exported by Miles Smith, page 1/1",
        "Values in whole units",
        "Limits (EUR)",
        "USD book 12",
        "Positions and limits (London desk)",
        "Limits / 2027-01-08",
        "Business unit: 4100",
        "Prices as per Bloomberg",
        "All amounts in USD, generated by the back office",
        "Amounts in USD unless stated otherwise",
        "Prices in USD per share",
        "Limits in pounds sterling",
        "Limits in USD 8 Jan 2027",
        "Limits in USD 2027-01-08",
        "Limits in USD (final)",
        "USD - M&A desk",
        "Run by Bob M",
        "Euro B desk",
        "USD - B book",
        "Report for all B books",
        "Amounts in USD January 8 2027",
        "Amounts in USD 20270108",
        "Prices in USD EOD",
        "All values in EUR Page 1 of 1"
      })
  void readsFileBelowTitleWithoutScale(String title) throws IOException {
    assertEquals(1, readText(title + "\n" + HEADER + "1,7,100,98.5,50\n", null).getPositionCount());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Limits: USD {m}",
        "Limits: USD <M>",
        "Limits USD: M",
        "Limits: USD/M",
        "Limits: USD \u2013 M",
        "Limits: USD 'M",
        "Limits: USD\uff08M\uff09",
        "Limits: \u00a3\u2019m",
        "Limits [M]",
        "Exposure [ K ]",
        "Limits: M USD",
        "Limits per book: M USD",
        "Limits by desk K EUR",
        "Limits of the rates desk: K EUR",
        "Limits 08.01.27 k EUR",
        "Limits 8 Jan 27 k EUR",
        "Limits January 8 k EUR",
        "Limits Jan. 8 k EUR",
        "Limits (MM USD)",
        "Risk report (K EUR)",
        "Limits - MM",
        "Limits: K as of 8 Jan",
        "Limits: M Jan 2027",
        "Unit: M",
        "M EUR",
        "Risk report, mn EUR",
        "Limits of the London desk / k",
        ",,K,,M",
        "\"Limits USD\nM\"",
        "Limits [000]",
        "Limits \u2018000",
        "Limits: USD, 000",
        "Limits [1 000 EUR]",
        "Limits [in grand]",
        "limits_in_thousands.csv",
        "Limits: bnUSD",
        "Limits: keur",
        "Limits: USDmil",
        "Quantities [lots]",
        "Quantity: contracts",
        "Prices (%)",
        "Prices [p]"
      })
  void refusesScaleWithAnyPunctuation(String title) {
    assertError(title + "\n" + HEADER + "1,7,100,98.5,50\n", "gives the unit");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Limits [USD]",
        "Limits [in USD]",
        "Limits: USD [final]",
        "Limits: USD; prices: USD",
        "Books: [ALL], amounts in USD",
        "Limits: ALL desks, amounts in USD",
        "positions_and_limits_2027_01_08.csv",
        "positions_20270108_000.csv",
        "limits_in_usd_v2.csv",
        "Desk B: limits",
        "Desk [B]",
        "Fund B USD",
        "Desk,M",
        "Limits - B desk",
        "Limits: K. Smith",
        "Limits: USD / MM desk",
        "Currency: USD; M. Smith",
        "MM desk limits",
        "Limits: M&A",
        "K Street Capital",
        "M. Smith",
        "Risk limits - M Smith",
        "Risk limits - k.lee@example.com",
        "Closing prices: B-shares",
        "Amounts in USD [TOP 10]",
        "Run by Mark M",
        "Run by Kang on 8 mars 2027",
        "Rasmore B.V. - EUR",
        "U.K. limits",
        "Prices: 4 p.m. USD",
        "Prices (mm/dd/yyyy hh:mm)",
        "Prices: M-to-M",
        "Limits: B/S",
        "Saved 2027-01-08 17:00:00.000",
        "Total limit: USD 5 000 000",
        "Total limit: CHF 5'000'000",
        "Total exposure: USD 12.5 m",
        "Total exposure: 1.250.000 k EUR",
        "Limits, p. 1",
        "Limits - in progress",
        "Minneapolis, MN"
      })
  void readsFileBelowTitleWithInitialsOrLabels(String title) throws IOException {
    assertEquals(1, readText(title + "\n" + HEADER + "1,7,100,98.5,50\n", null).getPositionCount());
  }

  @ParameterizedTest
  @ValueSource(strings = {"Limits [USD], prices [EUR]", "Limits: USD\nPrices: EUR", "Prices (ZAc)"})
  void refusesSecondCurrencyOrMinorUnitAboveHeader(String title) {
    assertError(title + "\n" + HEADER + "1,7,100,98.5,50\n", "currency=");
  }

  @ParameterizedTest
  @ValueSource(strings = {"All amounts in thousands", "Limits: USD [m]", "(USD m)", "'000"})
  void refusesScaleBesideHeader(String note) {
    assertError(HEADER.strip() + ",," + note + "\n1,7,100,98.5,50,,\n", "gives the unit");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Vega (USD k)", "Limit used (%)", "All amounts in USD", "Checked by M"})
  void readsFileWithEmptyColumnWhoseTitleScalesNoFigure(String title) throws IOException {
    String text = HEADER.strip() + "," + title + "\n1,7,100,98.5,50,\n";
    assertEquals(1, readText(text, null).getPositionCount());
  }

  @Test
  void reportsEveryInvalidLine() {
    assertError(HEADER + "1,1,x,1\n".repeat(60), "errorCount=60");
  }

  @Test
  void namesMissingAndRepeatedColumns() {
    assertError("book;instrument;quantity;cost\n1;2;3;4", "[mark_price]");
    assertError("book,instrument,quantity,qty,mark\n1,2,3,4,5", "quantity twice");
  }

  @Test
  void resolvesAmbiguousNumberByOptionOrByLaterLine() throws IOException {
    String text = HEADER + "1,7,5,1.234\n";
    assertEquals(12_340, readText(text, DecimalSeparator.POINT).books().getFirst().getMarkPrice(0));
    assertEquals(
        12_340_000, readText(text, DecimalSeparator.COMMA).books().getFirst().getMarkPrice(0));
    assertEquals(
        12_340, readText(text + "1,8,5,1.25E-01", null).books().getFirst().getMarkPrice(0));
  }

  private void assertError(String text, String expected) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> readText(text, null)).getMessage();
    assertTrue(message.contains(expected), message);
  }

  private PositionFile readText(String text, @Nullable DecimalSeparator separator)
      throws IOException {
    PositionFormat format = new PositionFormat();
    format.decimalSeparator = separator == null ? null : separator.name();
    return PositionReader.readFile(
        Files.writeString(directory.resolve("input.csv"), text), format, KnownNames.NONE);
  }
}
