package io.stategrid.cli.csv;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the tables, {@code ;} ends a line and {@code @} stands for the four required titles. */
class ColumnMeaningTest {
  private static final Charset WINDOWS_1252 = Charset.forName("windows-1252");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          @,Side,limit;1,7,15,2.50,Long,900;1,8,20,1.25,Short,
          @,B/S,limit;1,7,15,2.50,b,900;1,8,20,1.25,s,
          @,Long/Short,limit;1,7,15,2.50,L,900;1,8,(20),1.25,S,
          @,Limit (USD);1,7,15,2.50,900;1,8,-20,1.25,
          @,limit_usd,Ccy;1,7,15,$2.50,900,USD;1,8,-20,1.25,,usd
          Book,Instrument,Qty (shares),Mark Price (€),BookLimit in EUR;1,7,15,2.50,900;1,8,-20,1.25,
          @,limit,Currency;1,7,15,$2.50,900,SGD;1,8,-20,$1.25,,SGD
          @,limit,Multiplier,FX Rate,Market Value;1,7,15,2.50,900,1,1.0,38;1,8,-20,1.25,,,1,(25.00)
          @,limit,Side,Exposure;1,7,15,2.50,900,buy,37.5;1,8,20,1.25,,sell,25
          @,limit,Asset Class,MV;1,7,15,2.50,900,Equity,;1,8,-20,1.25,,Future,-25
          @,limit,Desk Code,Avg Cost,As of Date,P&L,Tenor;1,7,15,2.50,900,Zoë,"2,4",2027-01-08,1,;1,8,-20,1.25,,,,,,
          ,@,limit;0,1,7,15,2.50,900;1,1,8,-20,1.25,
          Long and short positions in USD, FY 2027, 10,000 rows at most;@,limit;1,7,15,2.50,900,;1,8,-20,1.25,,
          """)
  void readsTheSameBook(String text) throws IOException {
    assertBook(readText(text, StandardCharsets.UTF_8));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          @,Side;1,7,-15,2.5,Long|line 2: side="Long" contradicts quantity=-15
          @,Side;1,7,15,2.5,2|side="2" must be long, short, buy or sell
          @,Side;1,7,15,2.5,|side="" must be long
          @,Side;1,7,15,2.5,S;1,8,-5,2.5,S|line 3: quantity="-5" is ambiguous: the short position on line 2
          @,Dr/Cr;1,7,15,2.5,Cr|column "Dr/Cr" is not understood
          @,Status;1,7,15,2.5,closed|pass --ignore-column "Status"
          @,Short Qty;1,7,15,2.5,40|column "Short Qty" is not understood
          @,Currency Name;1,7,15,2.5,Euro;1,8,5,2.5,Yen|column "Currency Name" is not understood
          @,Ccy Symbol;1,7,15,2.5,€;1,8,5,2.5,¥|column "Ccy Symbol" is not understood
          @,Credit Limit;1,7,15,2.5,40|column "Credit Limit" is not understood
          @,Credit Line;1,7,15,2.5,40|column "Credit Line" is not understood
          @,Limit (base ccy);1,7,15,2.5,40|column "Limit (base ccy)" is not understood
          @,Currency;1,7,15,2.5,USD 000s|is not a currency's ISO 4217 code
          @,Type;1,7,15,2.5,S|"Type"="S" may not be worth
          ,@;S,1,7,15,2.5|column 1, which has no title, is not understood
          @,,limit;1,7,15,2.5,S,9|column 5, which has no title, is not understood
          @,Notes;1,7,15,2.5,Short|"Notes"="Short" contradicts quantity=15
          @,Limit (000s);1,7,15,2.5,9|line 1: column "Limit (000s)" has the unit "000s"
          @,Limit ($'000);1,7,15,2.5,9|has the unit "000"
          @,Limit (USD m);1,7,15,2.5,9|has the unit "m"
          @,Limit £k;1,7,15,2.5,9|has the unit "k"
          @,Limit %;1,7,15,2.5,9|has the unit "%"
          @,Limit (USDm);1,7,15,2.5,9|column "Limit (USDm)" is not understood
          @,Limit (万);1,7,15,2.5,9|is not understood
          book,instrument,Quantity (lots),mark;1,7,15,2.5|has the unit "lots"
          book,instrument,qty,Mark (GBp);1,7,15,2.5|has the unit "GBp"
          All amounts in thousands;@;1,7,15,2.5|line 1: the text above the header gives the unit
          ,,,,USD m;@,limit;1,7,15,2.5,9|gives the unit "USD m"
          Positions ($000);@;1,7,15,2.5|gives the unit "$000"
          Amounts in '000;@;1,7,15,2.5|gives the unit "in '000"
          Limits in k USD;@;1,7,15,2.5|gives the unit "in k"
          Limits in M;@;1,7,15,2.5|gives the unit "in M"
          Limits in bn;@;1,7,15,2.5|gives the unit "in bn"
          Limits (mm);@;1,7,15,2.5|gives the unit "(mm)"
          Quantities x100;@;1,7,15,2.5|gives the unit "x100"
          Prices per 100;@;1,7,15,2.5|gives the unit "per 100"
          Short positions;@;1,7,15,2.5|says that the positions are short
          1,6,15,2.5;@;1,7,15,2.5|line 1: a row of figures is above the header
          @,limit;1,7,15,¥2.5,$9|currency="¥" differs from currency="$" on line 2
          @,Currency;1,7,15,2.5,USD;2,8,5,2.5,EUR|line 3: currency="EUR" differs from currency="USD" on line 2
          @,Ccy;1,7,15,2.5,GBp|currency=GBp is a hundredth
          @,Limit (USD);1,7,15,£2.5,9|currency="£" differs from currency="USD" on line 1
          Limits in EUR;@,Price Currency;1,7,15,2.5,CHF|differs from currency="EUR" on line 1
          @;1,7,$15,2.5|quantity="$15" has a currency symbol
          @,FX Rate;1,7,15,2.5,1.27|"FX Rate"="1.27" is not 1
          @,Multiplier;1,7,10,120,1000|"Multiplier"="1000" is not 1
          @,PositionValue;1,7,10,120,1200000|contradicts quantity times mark_price, which is 1200
          @,Market Value;1,7,10,120,-1200|contradicts quantity times mark_price
          @,Market Value;1,7,1000,1,1300|contradicts quantity times mark_price
          @,Asset Class;1,7,10,120,Index Option|may not be worth quantity times price
          @,Expiry Date;1,7,10,120,2027-03-19|column "Expiry Date" is not understood
          @,limit;1,6,5,2.5,;1,7,1,500,2.5,|line 3: it has 6 fields, but line 2 has 5
          book,instrument,Trader ID,qty,mark,limit;1,7,15,2.5,9|it has 5 fields, but the header has 6
          @;1,7-,15,2.5|instrument="7-" is not a number
          @;EQ-LDN Total,,15,|book="EQ-LDN Total" marks a total row
          @;1,+VOD.L,15,2.5|none of = + - @ first
          @;=A1,7,15,2.5|is a spreadsheet formula
          @;-,-,shares,USD;1,7,15,2.5|line 2: book="-" is no id; give every row its book, and remove a row of units
          @;,,shares,USD;1,7,15,2.5|line 2: book is empty; give every row its book, and remove a row of units
          @,limit;4,,,,|line 2: book=4 has neither a position nor a limit
          @;1,7,15,２.５|has digits other than 0 to 9
          @,limit,halted;1,7,15,2.5,9,2|halted="2" must be 0 or 1
          @;1,7,-,2.5|quantity="-" is a dash
          @;1,7,15,2.5;@|book="book" repeats the header
          @,halted;1,7,15,2.5,1|book=1 needs a limit
          @,limit,halted;1,7,15,2.5,9,1;1,8,15,2.5,9,0|[halted] differ from the book's values on line 2
          Book,Instrument,Quantity,Price;1,7,15,2.5|[mark_price]; line 1 has "Book", "Instrument", "Quantity", "Price"
          "Fund","Ticker","Shares";"A, B","X","1"|no CSV header with the columns [book, instrument, quantity, mark_price]; line 1 has "Fund"
          """)
  void refusesByCause(String text, String expected) {
    assertError(text, StandardCharsets.UTF_8, expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Company",
        "Security",
        "Short Name",
        "Business Unit",
        "Account Type",
        "Updated By",
        "Rating",
        "Daily P&L",
        "PnL",
        "YTD P/L (USD)",
        "Cost (USD)",
        "Book Cost",
        "Weight %",
        "Last Price",
        "Prev Qty",
        "Settlement Date",
        "Bloomberg Code"
      })
  void ignoresDescriptiveColumn(String title) throws IOException {
    PositionFile file =
        readText("@,limit," + title + ";1,7,15,2.50,900,A;1,8,-20,1.25,,3", StandardCharsets.UTF_8);
    assertBook(file);
    assertEquals(List.of(title), file.ignoredTitles());
  }

  @Test
  void readsFlagWithDecimalPoint() throws IOException {
    List<Book> books =
        readText("@,limit,halted;1,7,15,2.5,9,1.0;2,7,15,2.5,9,0.0", StandardCharsets.UTF_8)
            .books();
    assertEquals(
        List.of(true, false), books.stream().map(book -> book.getState().halted()).toList());
  }

  @Test
  void namesEncodingOnlyWhereItMatters() throws IOException {
    assertError(
        "@;1,7,15,£2.5", WINDOWS_1252, "is not UTF-8; the file's encoding may be Windows-1252");
    assertError("@,Limit (£);1,7,15,2.5,9", WINDOWS_1252, "Windows-1252");
    assertError("@;1,7,15,2.5", StandardCharsets.UTF_16LE, "UTF-16 without a byte order mark");
    assertBook(readText("@,limit,Trader;1,7,15,2.50,900,Zoë;1,8,-20,1.25,,", WINDOWS_1252));
  }

  @Test
  void ignoresColumnsThatTheUserNames() throws IOException {
    PositionFile file =
        readText(
            "@,limit,Lot Size,;1,7,15,2.50,900,100,x;1,8,-20,1.25,,100,y",
            StandardCharsets.UTF_8,
            "lot size",
            "7");
    assertBook(file);
    assertEquals(List.of("Lot Size"), file.ignoredTitles());
  }

  private void assertBook(PositionFile file) throws IOException {
    Path output = directory.resolve("output.csv");
    PositionWriter.writeFile(output, file);
    assertEquals(
        List.of(
            "book,instrument,quantity,mark_price,limit,file_quantity,row_count",
            "1,7,15,2.5000,900.0000,-5,2",
            "1,8,-20,1.2500,900.0000,-5,2"),
        Files.readAllLines(output));
  }

  private void assertError(String text, Charset charset, String expected) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> readText(text, charset)).getMessage();
    assertTrue(message.contains(expected), message);
    assertFalse(message.contains("not valid CSV"), message);
  }

  private PositionFile readText(String text, Charset charset, String... ignoredColumns)
      throws IOException {
    String content = text.replace(';', '\n').replace("@", "book,instrument,quantity,mark_price");
    PositionFormat format = new PositionFormat();
    format.ignoredColumns = List.of(ignoredColumns);
    return PositionReader.readFile(
        Files.writeString(directory.resolve("input.csv"), content, charset),
        format,
        KnownNames.NONE);
  }
}
