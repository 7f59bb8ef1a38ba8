package io.stategrid.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quickfix.MessageUtils;
import quickfix.SessionID;
import quickfix.field.Account;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;

/** Recovers what earlier versions left only in QuickFIX/J's files. */
final class StoreMigration {
  private StoreMigration() {}

  /** Adds the books and the closed orders of the current sequence. */
  static void migrateStoredOrders(
      FixSession session, SessionBooks books, ClosedOrderLog closedOrders) {
    Set<Long> storedBooks = new HashSet<>();
    session.forEachStoredOrder(
        1,
        stored -> {
          Order order = stored.order();
          storedBooks.add(order.book());
          closedOrders.addEntry(
              stored.day(), order.book(), OrderKey.ofClientId(order.clientOrderId()));
        });
    storedBooks.forEach(books::addExistingBook);
    closedOrders.writeEntries();
  }

  /** Unlike the store, the message log has the venue's messages, and outlasts a reset. */
  static void migrateLoggedBooks(Path messageLog, SessionBooks books) throws IOException {
    if (!Files.exists(messageLog)) {
      return;
    }
    try (Stream<String> lines = Files.lines(messageLog, ISO_8859_1)) {
      lines
          .map(StoreMigration::findBook)
          .filter(Objects::nonNull)
          .distinct()
          .forEach(books::addExistingBook);
    }
  }

  /**
   * Adds the foreign orders, and those from before the store's last reset. Only its NewOrderSingle
   * may have an own order's Account.
   */
  static void migrateLoggedOrders(Path messageLog, FixSession session, ClosedOrderLog closedOrders)
      throws IOException {
    if (!Files.exists(messageLog)) {
      return;
    }
    Map<ClosedOrderLog.Entry, LocalDate> lastDays = new LinkedHashMap<>();
    long firstDay = ClosedOrderLog.getFirstRetainedDay();
    forEachLoggedReport(
        messageLog,
        session,
        0,
        Long.MAX_VALUE,
        report -> addLoggedOrder(report, firstDay, lastDays));
    lastDays.forEach((entry, day) -> closedOrders.addEntry(day, entry.book(), entry.key()));
    closedOrders.writeEntries();
  }

  /** Gives {@code probe} the venue's last logged message below {@code expectedNumber}. */
  static void migrateLastMessage(
      Path messageLog, SessionID sessionId, int expectedNumber, SequenceProbe probe)
      throws IOException {
    if (!Files.exists(messageLog)) {
      return;
    }
    try (Stream<String> lines = Files.lines(messageLog, ISO_8859_1)) {
      lines
          .filter(line -> isCountedVenueMessage(line, sessionId))
          .filter(line -> parseNumber(line) > 0 && parseNumber(line) < expectedNumber)
          .reduce((_, later) -> later)
          .ifPresent(line -> probe.storeMessage(parseNumber(line), line));
    }
  }

  /** Passes each ExecutionReport and NewOrderSingle in a range of lines to {@code action}. */
  static void forEachLoggedReport(
      Path messageLog,
      FixSession session,
      long startIndex,
      long endIndex,
      Consumer<VenueReport> action)
      throws IOException {
    try (Stream<String> lines = Files.lines(messageLog, ISO_8859_1)) {
      lines
          .limit(endIndex)
          .skip(startIndex)
          .filter(line -> line.contains("\u000135=8\u0001") || line.contains("\u000135=D\u0001"))
          .forEach(line -> {
            try {
              action.accept(new VenueReport(session.parseFields(line)));
            } catch (IllegalArgumentException | DateTimeParseException _) {
              // A truncated or garbled line was not booked.
            }
          });
    }
  }

  /** Returns the index of the last line at which the venue's numbers fell, or 0. */
  static long findSequenceStart(Path messageLog, SessionID sessionId) throws IOException {
    long startIndex = 0;
    int previousNumber = 0;
    try (BufferedReader reader = Files.newBufferedReader(messageLog, ISO_8859_1)) {
      String line;
      for (long index = 0; (line = reader.readLine()) != null; index++) {
        if (isCountedVenueMessage(line, sessionId) && !line.contains("\u000143=Y\u0001")) {
          int number = parseNumber(line);
          startIndex = number < previousNumber ? index : startIndex;
          previousNumber = number;
        }
      }
    }
    return startIndex;
  }

  static LocalDate parseSendingDay(VenueReport report) {
    String date = report.fields().getValue(SendingTime.FIELD).split("-", -1)[0];
    return LocalDate.parse(date, DateTimeFormatter.BASIC_ISO_DATE);
  }

  private static void addLoggedOrder(
      VenueReport report, long firstDay, Map<ClosedOrderLog.Entry, LocalDate> lastDays) {
    Long book = report.findBook();
    LocalDate day = parseSendingDay(report);
    if (book != null && day.toEpochDay() >= firstDay) {
      lastDays.put(new ClosedOrderLog.Entry(book, report.getOrderKey()), day);
    }
  }

  private static boolean isCountedVenueMessage(String line, SessionID sessionId) {
    return line.endsWith("\u0001")
        && sessionId.getTargetCompID().equals(MessageUtils.getStringField(line, SenderCompID.FIELD))
        && !MsgType.SEQUENCE_RESET.equals(MessageUtils.getStringField(line, MsgType.FIELD));
  }

  private static int parseNumber(String line) {
    return ReceivedNumbers.parseNumber(line, MsgSeqNum.FIELD);
  }

  /** A crash may have truncated the line's last field. */
  private static @Nullable Long findBook(String line) {
    String fields = line.substring(0, line.lastIndexOf('\u0001') + 1);
    String account = MessageUtils.getStringField(fields, Account.FIELD);
    try {
      return account == null ? null : Long.valueOf(account);
    } catch (NumberFormatException _) {
      return null;
    }
  }
}
