package io.stategrid.cli.csv;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.risk.Instrument;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/**
 * Files with names, terms and other titles. In the tables, {@code ;} ends a line or an option, and
 * {@code @} stands for the four required titles.
 */
class RealFileTest {
  @TempDir Path directory;

  /** The expected text has the book, instrument, quantity, price and value of each position. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          @;EQ-LDN,VOD.L,1.5,0.12345678;eq-ldn,7,2,3||EQ-LDN VOD.L 1.5 0.12345678 0.1852;EQ-LDN 7 2 3.0000 6.0000
          @;="1",="0700",2,3;123-45,7,1,1|--instrument-names|1 0700 2 3.0000 6.0000;123-45 7 1 1.0000 1.0000
          Account,Symbol,Pos,Px,L/S;A,X,2,3,Short|--column=book=account;--column=instrument=2;--column=quantity=Pos;--column=mark_price=Px|A X -2 3.0000 -6.0000
          Ticker,Name,Qty,Mark;X,Big,1,2;-,Cash,3,1|--book=F;--column=instrument=Ticker;--column=instrument=Name|F X 1 2.0000 2.0000;F Cash 3 1.0000 3.0000
          Ticker,Venue,Qty,Mark;X,N,1,2;X,L,3,1|--book=5;--column=instrument=Ticker;--column=instrument=Venue;--join-instrument-columns|5 X N 1 2.0000 2.0000;5 X L 3 1.0000 3.0000
          @,Multiplier,Value;1,7,10,120,1000,1200000|--instrument-names|1 7 10 120.0000 1200000.0000
          @;1,ES,2,5912.25|--multiplier=ES=50|1 ES 2 5912.2500 591225.0000
          @,Ccy,FXRateToBase,Value;1,SAP,10,€200,EUR,1.1,2000;1,BMW,1,100,EUR,1.1,110|--base-currency=USD|1 SAP 10 200.0000 2200.0000;1 BMW 1 100.0000 110.0000
          @,Ccy;1,VOD,100,72.5,GBp|--base-currency=usd;--fx-rate=GBP=1.25|1 VOD 100 72.5000 90.6250
          book,instrument,qty,Price,Market Value;1,X,3000,10.33,31000.00||1 X 3000 10.33333333 31000.0000
          book,instrument,qty,Price,MV;1,CALL,-5,2.15,-1075;1,BILL,1000,99.5,995;1,ES,2,5912.25,591225|--derive-multipliers|1 CALL -5 2.1500 -1075.0000;1 BILL 1000 99.5000 995.0000;1 ES 2 5912.2500 591225.0000
          book,instrument,qty,MV;1,X,4,10;1,Cash,,-7.5|--derive-prices|1 X 4 2.5000 10.0000;1 Cash -7.5 1.0000 -7.5000
          @,MV;1,BOND,1000,99.5,1005;1,LIRA,100,10,23.1|--derive-multipliers;--derive-prices|1 BOND 1000 100.5000 1005.0000;1 LIRA 100 0.2310 23.1000
          @;08123456,000001,1,2;08123456,0001,1,3;8123456,1,1,4;40817810099910004312,1,1,5||08123456 000001 1 2.0000 2.0000;08123456 0001 1 3.0000 3.0000;8123456 1 1 4.0000 4.0000;40817810099910004312 1 1 5.0000 5.0000
          instrument,qty,mark;7,1,2|--book=007|007 7 1 2.0000 2.0000
          @;1, -XYZ270115C50,1,2;1,''-A,1,3||1 -XYZ270115C50 1 2.0000 2.0000;1 '-A 1 3.0000 3.0000
          @;1,7, - ,3|--dash-is-zero|1 7 0 3.0000 0.0000
          Name,instrument,qty,mark;TotalEnergies,TOTAL,2,3;Total,,2,;Holdings are subject to change.|--book=F|F TOTAL 2 3.0000 6.0000
          In 1,000 ways;@,Risk;1,X,2,3,low;Page,1|--ignore-preamble;--ignore-other-columns;--footer-rows=1|1 X 2 3.0000 6.0000
          """)
  void readsPositionsAndReadsTheirExportAlike(String text, String options, String expected)
      throws IOException {
    PositionFile file = readText(text, options);
    assertEquals(expected, describePositions(file));
    Path export = directory.resolve("export.csv");
    PositionWriter.writeFile(export, file);
    assertFalse(
        Pattern.compile("(?m)(?:^|,)\"?[-=+@]\\p{L}").matcher(Files.readString(export)).find());
    PositionFile exported = PositionReader.readFile(export, new PositionFormat(), KnownNames.NONE);
    assertEquals(file.computePositionDigest(), exported.computePositionDigest());
    assertEquals(file.totals(), exported.totals());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          @;1,X,1,1|--column=limit=Max|has no column "Max"
          @;1,X,1,1|--column=colour=1|must be MEANING=TITLE
          @;1,X,1,1|--book=A|--book needs a file without a book column
          @;1,X,1,1|--multiplier=Y=5|which is no name of the file
          @;1,-2+3*A1,1,1||none of = + - @ first
          @;1,#N/A,1,1||stands for a missing value
          @;1,X,0.00001,1||pass --quantity-decimal-places 8
          @;1,7,1,1.08345||pass --instrument-names
          @;1,1.23E+11,1,1|--instrument-names|has an exponent
          @,Multiplier;1,X,1,1,5;2,X,1,1,10||multiplier=5 and the base currency on an earlier line
          @,Lot Size;1,X,1,1,100||pass --column multiplier="Lot Size"
          @,Ccy;1,X,1,1,EUR|--base-currency=USD|currency=EUR has no rate
          @,Ccy;1,7,1,1,EUR|--base-currency=USD;--fx-rate=EUR=1.1|only a named instrument has terms
          @,Ccy,FX Rate;1,X,1,1,JPY,150|--base-currency=USD|may be quoted either way
          @,Ccy,fx_rate;1,X,1,1,EUR,1.1;1,Y,1,1,EUR,1.2|--base-currency=USD|differs from the 1.1 of an earlier line
          @,Ccy,Limit (EUR);1,X,1,1,EUR,5|--base-currency=USD;--fx-rate=EUR=1.1|differs from currency="USD" of --base-currency
          @,MV;1,CALL,5,2.15,1075||may need --derive-multipliers
          @,MV;1,CALL,5,0,0|--derive-multipliers|shows no multiplier
          @,MV;1,LIRA,100,10,23.1|--derive-multipliers|shows no multiplier
          @,MV;1,X,0,1,500||contradicts quantity times mark_price
          @,MV;1,X,1,1,1;1,Y,1,1,||the exposure would not be the sum
          @,MV;1,7,3000000,10.33,31000000.00||needs a price with more than 4 decimal places
          @,MV;1,X,1,1,1;Total,,,,2||market_value=2 is declared
          book,instrument,qty,MV,Type;1,CALL,5,1075,Option|--derive-prices|may not be worth
          @;A,X,1,1;Total A,,1,||marks a subtotal
          @;1,X,1,1;These positions are short;1,Y,1,1||line 3: it is text between rows
          @;1,X,1,1;All amounts in thousands||may give a unit or a scale
          """)
  void refusesByCause(String text, String options, String expected) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> readText(text, options)).getMessage();
    assertTrue(message.contains(expected), message);
  }

  private static String describePositions(PositionFile file) {
    List<String> lines = new ArrayList<>();
    for (Book book : file.books()) {
      for (int index = 0; index < book.getPositionCount(); index++) {
        Instrument instrument = file.names().getInstrument(book.getInstrument(index));
        long value =
            file.names()
                .getTerms(instrument.id())
                .computeValue(instrument.id(), book.getQuantity(index), book.getMarkPrice(index));
        lines.add(
            "%s %s %s %s %s"
                .formatted(
                    file.names().formatBook(book.getId()),
                    instrument.name(),
                    instrument.decodeQuantity(book.getQuantity(index)),
                    instrument.decodePrice(book.getMarkPrice(index)),
                    PositionWriter.formatAmount(value)));
      }
    }
    return String.join(";", lines);
  }

  private PositionFile readText(String text, String options) throws IOException {
    String content =
        text.replace(';', '\n').replace("@", "book,instrument,quantity,mark_price") + "\n";
    return PositionReader.readFile(
        Files.writeString(directory.resolve("input.csv"), content),
        CommandLine.populateCommand(
            new PositionFormat(), options == null ? new String[0] : options.split(";")),
        KnownNames.NONE);
  }
}
