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
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;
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
          @;1,A,100,150;1,B,-300,400;1,Grand Total,-200,550||1 A 100 150.0000 15000.0000;1 B -300 400.0000 -120000.0000
          @,Side,MV;1,X,1,5,Long,5;1,Cash,,,Short,70|--derive-prices|1 X 1 5.0000 5.0000;1 Cash -70 1.0000 -70.0000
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
          @,Ccy,fx_rate;1,VOD,100,72.5,GBX,1.25|--base-currency=USD|1 VOD 100 72.5000 90.6250
          @,Ccy,fx_rate;1,VOD,100,72.5,GBX,190;1,BP,1,4,GBP,190|--base-currency=JPY|1 VOD 100 72.5000 13775.0000;1 BP 1 4.0000 760.0000
          @,Ccy,Type;1,CORN,10,450.25,USd,Future|--base-currency=USD;--multiplier=CORN=5000|1 CORN 10 450.2500 225125.0000
          @,Ccy,Type,MV;1,CORN,10,450.25,USd,Future,225125|--base-currency=USD;--derive-multipliers;--derive-prices|1 CORN 10 450.2500 225125.0000
          @,Ccy,Point Value,MV;1,CORN,10,450.25,USd,50,225125|--base-currency=USD|1 CORN 10 450.2500 225125.0000
          @,MV,Type;1,CALL,1,0.01,1,OPT;2,CALL,1,2,200,OPT|--derive-multipliers|1 CALL 1 0.0100 1.0000;2 CALL 1 2.0000 200.0000
          @,MV,Description;1,X,4,200,800,;1,SPAXX,,,70,Held in money market;1,USD,,,3,|--derive-prices|1 X 4 200.0000 800.0000;1 SPAXX 70 1.0000 70.0000;1 USD 3 1.0000 3.0000
          @,MV;1,X,4,200,800;1,Sweep,,,7;Total,,,,807|--derive-prices|1 X 4 200.0000 800.0000;1 Sweep 7 1.0000 7.0000
          Symbol,Qty,Price,MV;A,100,80,8000;Cash,--,--,8000;Account Total,--,--,16000|--book=F;--column=instrument=1;--dash-is-zero;--derive-prices|F A 100 80.0000 8000.0000;F Cash 8000 1.0000 8000.0000
          book,instrument,qty,MV;1,A,1,10;1,B,2,20;1,C,6,30;1,Total Market Fund,1,5|--derive-prices|1 A 1 10.0000 10.0000;1 B 2 10.0000 20.0000;1 C 6 5.0000 30.0000;1 Total Market Fund 1 5.0000 5.0000
          @,Ccy;1,A,10,¥10,CNH;1,B,1,2,USDT|--base-currency=USD;--fx-rate=cnh=0.14;--fx-rate=USDT=0.99|1 A 10 10.0000 14.0000;1 B 1 2.0000 1.9800
          @,Ccy;1,A,1,2,USDT|--base-currency=USDT|1 A 1 2.0000 2.0000
          @,currency,fx_rate,multiplier,price_decimal_places,base_currency,file_quantity;1,A,100,70,GBX,0.0125,1,8,USD,100||1 A 100 70.0000 87.5000
          @;1,7,1.500E+03,9.92500E+01||1 7 1500 99.2500 148875.0000
          MV,Qty,Symbol;10,1,A;20,2,B;30,3,Total|--book=F;--column=instrument=3;--derive-prices|F A 1 10.0000 10.0000;F B 2 10.0000 20.0000
          @,CURRENCY,FX_RATE,BASE_CURRENCY,FILE_QUANTITY;1,A,1,10,EUR,1.1,USD,1||1 A 1 10.0000 11.0000
          @;1,A,100,20;1,B,50,10;1,TOTAL,70,50;1,SUM,20,40||1 A 100 20.0000 2000.0000;1 B 50 10.0000 500.0000;1 TOTAL 70 50.0000 3500.0000;1 SUM 20 40.0000 800.0000
          @;1,A,100,20;1,B,0,10;1,Total Market Fund,100,50;1,C,7,1||1 A 100 20.0000 2000.0000;1 B 0 10.0000 0.0000;1 Total Market Fund 100 50.0000 5000.0000;1 C 7 1.0000 7.0000
          @;1,A,1,2;1,B,2,2;1,SUM,3,9;1,C,7,1;2,SUM,50,9;3,SUM,200,9||1 A 1 2.0000 2.0000;1 B 2 2.0000 4.0000;1 SUM 3 9.0000 27.0000;1 C 7 1.0000 7.0000;2 SUM 50 9.0000 450.0000;3 SUM 200 9.0000 1800.0000
          @;1,A,1,2;1,B,2,2;1,SUM,3,9|--total-quantity=6|1 A 1 2.0000 2.0000;1 B 2 2.0000 4.0000;1 SUM 3 9.0000 27.0000
          @;1,A,1,2;1,B,2,2;1,Total Return Swap,3,9;1,C,7,1||1 A 1 2.0000 2.0000;1 B 2 2.0000 4.0000;1 Total Return Swap 3 9.0000 27.0000;1 C 7 1.0000 7.0000
          @,Type,Notional;1,ES,2,,Future,500000|--derive-prices;--multiplier=ES=50|1 ES 2 5000.0000 500000.0000
          @,Type,MV;1,ES,2,5000,Future,500000;1,CALL,1,2,Option,150|--derive-prices;--multiplier=ES=50;--multiplier=CALL=100|1 ES 2 5000.0000 500000.0000;1 CALL 1 1.5000 150.0000
          @;1,C,7,1;1,A,1,2;1,B,2,2;1,SUM,3,9;Total,,13,||1 C 7 1.0000 7.0000;1 A 1 2.0000 2.0000;1 B 2 2.0000 4.0000;1 SUM 3 9.0000 27.0000
          @,Type,MV;1,ES,2,5000,Future,500750;1,CALL,1,2,Option,30|--derive-prices;--multiplier=ES=50;--multiplier=CALL=100|1 ES 2 5007.5000 500750.0000;1 CALL 1 0.3000 30.0000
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
          @,MV;1,A,100,150,15000;1,A Total,100,150,15000||marks a subtotal
          @;1,A,100,150;1,B,-300,400;1,Total,-200,550;2,A,1,1;2,Total,1,1||marks a subtotal
          @;1,A,100,150;1,B,-300,400;1,TOTAL,-200,550;2,A,1,1;2,TOTAL,1,1||has the sum of the other rows' quantities
          @;1,A,100,150;1,B,-300,400;1,Subtotal,-200,550;1,C,10,100||marks a subtotal
          @;1,A,100,150;1,TOTAL,100,150||has the sum of the other rows' quantities
          @,price_decimal_places;1,A,100,150,4;1,B,-300,400,4;1,Grand Total,-201,550,||quantity=-201 is declared
          @,price_decimal_places;1,A,100,150,4;1,A Total,100,150,4;1,B,1,1,4||marks a subtotal
          @;1,A,100,150;1,B,-300,400;1,TOTAL,-200,550||has the sum of the other rows' quantities
          @;1,A,100,150;1,B,-300,400;1,Total Equities,-200,550||has the sum of the other rows' quantities
          @;1,A,100,150;1,B,-300,400;1,Grand Total,-201,550||quantity=-201 is declared
          @;1,A,100,20;1,B,-50,10;1,TOTAL,150,16.67;2,A,20,20||line 4: instrument="TOTAL" has the sum of adjacent rows
          @;1,C,20,20;1,A,100,20;1,B,-30,10;1,SUM,70,30||line 5: instrument="SUM" has the sum of adjacent rows
          @;1,Total Europe,150,16.67;1,A,100,20;1,B,50,10;1,C,20,20||line 2: instrument="Total Europe" has the sum of adjacent rows
          @;1,7,100,20;1,B,0.5,10;1,Summe,100.5,30;1,C,20,20||has the sum of adjacent rows
          @;1,A,100,20;1,B,-50,10;1,TOTAL,1,1500||has the sum of adjacent rows
          @;1,A,100,20;1,B,-50,10;1,TOTAL,1,2500||has the sum of adjacent rows
          @;1,A,100,20;1,TOTAL,100,20;1,C,20,20||has the sum of adjacent rows
          @;1,A,100,20;2,B,50,10;DESK,TOTAL,150,30;3,C,20,20||has the sum of adjacent rows
          @;1,A,100,20;1,B,50,10;1,TOTAL,150,30;1,C,20,20;Total,4,320,||has the sum of adjacent rows
          @;1,A,1,2;1,B,2,2;1,TOTAL,3,9;2,TOTAL,50,9;3,TOTAL,200,9||has the sum of the other rows' quantities
          @;1,A,100,10;1,B,50,10;1,TOTAL,150,10;2,A,-100,10;2,B,-50,10;2,TOTAL,-150,10|--total-quantity=0|has the sum of
          @,Side;1,A,100,10,Short;1,B,50,10,Short;1,TOTAL,150,10,Short||has the sum of adjacent rows
          @;1,A,100,20;1,B,50,10;1,TOTAL,150,30;1,C,20,20;2,TOTAL,7,1||line 6: instrument="TOTAL" has the sum of adjacent rows in another book
          @;1,A,100,20;1,B,7,1;1,C,50,10;1,Total Equities,150,16.67||names a category
          @;1,A,100,20;1,B,7,1;1,C,50,10;1,Fixed Income,150,16.67||names a category
          @,MV;1,ES,2,5000,730|--derive-prices;--multiplier=ES=50|may be a contract's unrealized profit
          @,Type,Multiplier,MV;1,ES,2,,Future,50,730|--derive-prices|may be a contract's unrealized profit
          @,Type,Multiplier,MV;1,VOD,1000,150,TRS,1,730|--derive-prices|may be a contract's unrealized profit
          @,Type,Multiplier,MV;1,VOD,1000,150,Contract for Difference,1,730|--derive-prices|may be a contract's unrealized profit
          @,Type,Multiplier,MV;1,EURUSD,1000,1.1,FX_FORWARD,1,12|--derive-prices|may be a contract's unrealized profit
          @,Type,MV;1,X,1000,150,Equity,-150000|--derive-prices|has the other sign
          book,instrument,qty,MV;1,X,1000,-150000|--derive-prices|has the other sign
          @,Side,MV;1,Cash,,,Long,-7|--derive-prices|contradicts quantity=-7
          @;1,X,1,1|--column=limit=Max|has no column "Max"
          @;1,X,1,1|--column=colour=1|must be MEANING=TITLE
          @;1,X,1,1|--book=A|--book needs a file without a book column
          @;1,X,1,1|--multiplier=Y=5|which is no name of the file
          @;1,-2+3*A1,1,1||none of = + - @ first
          @,Ccy;1,X,1,70,GBp|--base-currency=USD;--fx-rate=GBp=0.0125|pass the value of 1 GBP
          @,Ccy,fx_rate;1,X,1,70,GBX,0.0125|--base-currency=USD|may be the value of a hundredth
          @,Ccy,fx_rate;1,X,1,70,GBX,1.9|--base-currency=JPY|may be the value of a hundredth
          @,Ccy;1,X,1,70,USD|--base-currency=USD;--fx-rate=EUR=1.1|the foreign currency of no row
          @,Ccy;1,X,1,70,EUR|--base-currency=USD;--fx-rate=EUR=1.1;--fx-rate=eur=1.2|currency=EUR twice
          @,Ccy,FXRateToBase;1,X,1,450,USC,1|--base-currency=USD|pass the value of 1 USC
          @,Ccy;1,X,1,70,PENCE||if it is a currency, pass --base-currency
          @,Ccy,Type;1,CORN,10,450.25,USd,Future|--base-currency=USD|may not be worth
          @,Ccy,Point Value;1,CORN,10,450.25,USd,50|--base-currency=USD|may be in either unit
          @,Type;1,ES,0,5000,Future||may not be worth
          @,Type,MV;1,CALL,5,0,Option,0||may not be worth
          @,Type,MV;1,CALL,1,0.01,Option,1||pass --derive-multipliers
          @,Type,MV;1,ES,2,5000,Future,500000|--derive-prices|pass --derive-multipliers
          @,MV;1,CALL,5,2.15,1075|--derive-prices|shows the multiplier 100
          @,MV;1,CALL,1,0.01,0.50|--derive-multipliers;--derive-prices|shows no multiplier
          @,MV;1,FUT,1,2,25|--derive-multipliers|shows no multiplier
          @,MV;1,A,1,10,10;1,Total Equities,,,77|--derive-prices|may be a total
          @,MV;1,A,1,10,10.00;1,B,2,10,20.00;1,C,1,5,5.00;1,Bonds,-,-,25.01|--derive-prices;--dash-is-zero|has the sum of the rows above it
          @,MV;1,Equities,,,30;1,A,1,10,10;1,B,2,10,20|--derive-prices|on line 2 has the sum of the rows below it
          @,MV;1,A,1,10,10;1,B,2,10,20;1,Equities,3,,30|--derive-prices|has the sum of the rows above it
          @,MV;1,Total Investments,3,,77;1,A,1,10,10|--derive-prices|has no price
          @,MV;1,A,1,10,10;1,B,2,10,20;1,C,5,0,0;1,Equities,8,,30|--derive-prices|has the sum of the rows above it
          @,MV;1,A,1,10,10;2,B,2,10,20;2,Desk,3,,30;3,C,1,7,7|--derive-prices|has the sum of the rows above it
          book,instrument,qty,MV;1,A,1,10;1,B,2,50;1,Equities,3,60|--derive-prices|has the sum of the rows above it
          book,instrument,qty,MV;1,Total Equities,9,60;1,A,1,10;1,B,2,50|--derive-prices|has the sum of the rows below it
          @,MV;All,Holdings,,,30;1,A,1,10,10;2,B,2,10,20|--derive-prices|has the sum of the other rows
          @,MV;1,A,100,10,1000;1,B,70,1,70;1,C,200,10,2000;1,Equities,,,3000|--derive-prices|may be a subtotal
          @,MV;1,A,100,10,1000;1,B,70,1,70;1,C,200,10,2000;1,Equities,,,3000;Total,,370,,|--derive-prices|may be a subtotal
          @,Ccy,MV;1,A,100,10,EUR,1000;1,B,1,20,USD,20;1,Europe,,,USD,1120|--derive-prices;--base-currency=USD;--fx-rate=EUR=1.1|may be a subtotal
          @,Ccy,MV;1,A,1,10,USD,10;1,B,1,7,EUR,7;1,C,1,20,USD,20;1,USD,,,USD,30|--derive-prices;--base-currency=USD;--fx-rate=EUR=1.1|may be a subtotal
          @;1,7,1.5E+03,2||has an exponent
          @;EQ,X,1,1;#EQ,Y,1,1||line 3: it starts with "#"
          @;# EQ,X,1,1||line 2: it starts with "#"
          Desk,@;A,1,X,1,1;#A,1,Y,1,1||line 3: it starts with "#"
          @,Type,Multiplier,MV;1,ES,2,5000,Future,50,0|--derive-prices|would give the position no exposure
          @,Type,Multiplier,MV;1,ES,2,,Future,50,0|--derive-prices|would give the position no exposure
          @,MV;1,ES,2,5000,0.00|--derive-prices|would give the position no exposure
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

  @Test
  @ExpectedToFail(
      value = "O40: the rest equals a complete file.",
      withExceptions = AssertionFailedError.class)
  void refusesFileWithoutTotalsThatLacksItsLastRow() {
    String text = "@;1,7,100,10;1,8,-20,99";
    assertThrows(
        IllegalArgumentException.class,
        () -> readText(text.substring(0, text.lastIndexOf(';')), null));
  }

  @Test
  @ExpectedToFail(
      value = "O40: the file equals one in units.",
      withExceptions = AssertionFailedError.class)
  void refusesLimitInThousandsThatFileDoesNotState() {
    assertThrows(IllegalArgumentException.class, () -> readText("@,limit;1,7,100,10,5000", null));
  }

  @Test
  void refusesProfitOfFutureAsItsValue() {
    assertThrows(
        IllegalArgumentException.class,
        () -> readText("@,Type,MV;1,ES,2,5000,Future,730", "--derive-prices;--multiplier=ES=50"));
  }

  @Test
  @ExpectedToFail(
      value = "623: the row equals that of an option without a price.",
      withExceptions = AssertionFailedError.class)
  void refusesProfitOfFutureWithoutTypeOrPrice() {
    assertThrows(
        IllegalArgumentException.class,
        () -> readText("@,MV;1,ES,2,,730", "--derive-prices;--multiplier=ES=50"));
  }

  @Test
  void refusesPricedTotalOfPartOfBook() {
    assertThrows(
        IllegalArgumentException.class,
        () -> readText("@;1,A,100,20;1,B,50,10;1,TOTAL,150,16.67;1,C,20,20", null));
  }

  @Test
  void readsNumberSignThatStartsNoComment() throws IOException {
    assertEquals("1 X 1 1.0000 1.0000", describePositions(readText("Desk,@;#1,1,X,1,1", null)));
    PositionFile file = readText("@;=\"#A\",X,1,1;B,X,1,1", null);
    assertEquals(Set.of("#A", "B"), Set.copyOf(file.names().getBookNames()));
    Path export = directory.resolve("export.csv");
    PositionWriter.writeFile(export, file);
    assertEquals(
        2, PositionReader.readFile(export, new PositionFormat(), KnownNames.NONE).books().size());
  }

  @Test
  void readsTickerThatIsSumOfOneOfManyBooks() throws IOException {
    StringBuilder text = new StringBuilder("@;1,A,1,2;1,B,2,2;1,SUM,3,9");
    for (int book = 2; book <= 11; book++) {
      text.append(";%d,SUM,%d,9".formatted(book, 100 + book));
    }
    assertEquals(13, readText(text.toString(), null).getPositionCount());
  }

  @Test
  void refusesSumOfManyRoundedRows() {
    StringBuilder text = new StringBuilder("@,MV");
    for (int index = 0; index < 500; index++) {
      text.append(";1,S%d,1,1000.04,1000".formatted(index));
    }
    refusesByCause(
        text + ";1,Holdings,,,500020", "--derive-prices", "has the sum of the rows above it");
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
