package io.stategrid.fix;

import io.stategrid.risk.NameKind;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskModel;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import quickfix.ConfigError;
import quickfix.FieldConvertError;
import quickfix.FileStoreFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.mina.NetworkingOptions;

/**
 * The gateway's own keys in a QuickFIX/J settings file.
 *
 * @param maxAllowance lets the gateway check orders in listed books in about 5 us, instead of
 *     milliseconds for a round trip and the sums of the parents. It is 0, for off, by default,
 *     because it needs a copy of all positions, and withholds up to that amount from other
 *     processes until the gateway or its successor returns it. Set it if order latency matters; see
 *     journal/decisions/report-pipeline.md and journal/decisions/allowances.md.
 */
record GatewaySettings(
    SessionID sessionId, Set<Long> books, Duration statementTimeout, long maxAllowance) {
  private static final String BOOKS = "Books";
  private static final String STATEMENT_TIMEOUT = "StatementTimeout";
  private static final String MAX_ALLOWANCE = "MaxAllowance";
  private static final int MAX_BOOK_COUNT = 10_000;

  /** Linux's default. A smaller buffer can empty while the venue waits for its TCP window. */
  private static final int MIN_RECEIVE_BUFFER_LENGTH = 128 << 10;

  private static final Pattern BOOK_RANGE =
      Pattern.compile("(0|-?[1-9][0-9]*)\\s*-\\s*(0|-?[1-9][0-9]*)");

  /** These override the session's settings, because the other value loses or blocks reports. */
  private static final Map<String, Boolean> REQUIRED_SETTINGS =
      Map.of(
          // A report that the grid has not acknowledged must not count as received.
          Session.SETTING_REJECT_MESSAGE_ON_UNHANDLED_EXCEPTION, false,
          // A fill has happened, however long it was queued and whatever other tags it has.
          Session.SETTING_CHECK_LATENCY, false,
          Session.SETTING_VALIDATE_INCOMING_MESSAGE, false,
          Session.SETTING_VALIDATE_FIELDS_OUT_OF_ORDER, false,
          Session.SETTING_REQUIRES_ORIG_SENDING_TIME, false,
          // A message that cannot be parsed starts a statement, instead of blocking later ones.
          Session.SETTING_REJECT_GARBLED_MESSAGE, true,
          Session.SETTING_VALIDATE_SEQUENCE_NUMBERS, true,
          Session.SETTING_USE_DATA_DICTIONARY, true,
          // A synchronous write can time out and still reach the venue.
          NetworkingOptions.SETTING_SOCKET_SYNCHRONOUS_WRITES, false,
          // QuickFIX/J then answers each ResendRequest with a gap fill, and reads no stored
          // message.
          Session.SETTING_PERSIST_MESSAGES, false);

  static GatewaySettings parseSettings(SessionSettings settings, Registry registry)
      throws ConfigError {
    SessionID sessionId = getSessionId(settings);
    String timeout = getValue(settings, sessionId, STATEMENT_TIMEOUT, "10");
    if (!timeout.matches("[1-9][0-9]{0,5}")) {
      throw new ConfigError(STATEMENT_TIMEOUT + "=" + timeout + " must be 1 to 999999 seconds");
    }
    return new GatewaySettings(
        sessionId,
        parseBooks(getValue(settings, sessionId, BOOKS, ""), registry),
        Duration.ofSeconds(Long.parseLong(timeout)),
        parseMaxAllowance(settings));
  }

  /** Needs no grid, whose copied tables depend on it. */
  static long parseMaxAllowance(SessionSettings settings) throws ConfigError {
    String text = getValue(settings, getSessionId(settings), MAX_ALLOWANCE, "0");
    if (!text.matches("[0-9]{1,14}(\\.[0-9]{1,4})?")) {
      throw new ConfigError(MAX_ALLOWANCE + "=" + text + " must be an amount such as 250000, or 0");
    }
    return new BigDecimal(text).movePointRight(RiskModel.DECIMAL_PLACES).longValueExact();
  }

  Duration getHeartbeatInterval(SessionSettings settings) throws ConfigError {
    try {
      return Duration.ofSeconds(settings.getLong(sessionId, Session.SETTING_HEARTBTINT));
    } catch (FieldConvertError exception) {
      throw new ConfigError(exception);
    }
  }

  private static SessionID getSessionId(SessionSettings settings) throws ConfigError {
    List<SessionID> sessionIds = new ArrayList<>();
    settings.sectionIterator().forEachRemaining(sessionIds::add);
    if (sessionIds.size() != 1) {
      throw new ConfigError("sessionCount=" + sessionIds.size() + " must be 1");
    }
    return sessionIds.getFirst();
  }

  void applyRequiredSettings(SessionSettings settings) throws ConfigError {
    REQUIRED_SETTINGS.forEach((name, value) -> settings.setBool(sessionId, name, value));
    // HeartbeatMonitor replaces that check.
    settings.setBool(sessionId, Session.SETTING_DISABLE_HEART_BEAT_CHECK, true);
    // Otherwise the start reads the header of each message that an earlier release has stored.
    settings.setLong(sessionId, FileStoreFactory.SETTING_FILE_STORE_MAX_CACHED_MSGS, 0);
    String key = NetworkingOptions.SETTING_SOCKET_RECEIVE_BUFFER_SIZE;
    try {
      if (settings.isSetting(sessionId, key)
          && settings.getLong(sessionId, key) < MIN_RECEIVE_BUFFER_LENGTH) {
        settings.setLong(sessionId, key, MIN_RECEIVE_BUFFER_LENGTH);
      }
    } catch (FieldConvertError exception) {
      throw new ConfigError(exception);
    }
  }

  private static String getValue(
      SessionSettings settings, SessionID sessionId, String key, String defaultValue)
      throws ConfigError {
    return settings.isSetting(sessionId, key)
        ? settings.getString(sessionId, key).strip()
        : defaultValue;
  }

  /** A registered name takes precedence over a range, and may contain commas. */
  private static Set<Long> parseBooks(String text, Registry registry) throws ConfigError {
    Set<Long> books = new HashSet<>();
    List<String> items = List.of(text.split(",", -1));
    try {
      for (int index = 0; index < items.size() && books.size() <= MAX_BOOK_COUNT; ) {
        int endIndex = findEndOfName(items, index, registry);
        streamBooks(String.join(",", items.subList(index, endIndex)).strip(), registry)
            .limit(MAX_BOOK_COUNT + 1)
            .forEach(books::add);
        index = endIndex;
      }
      if (books.size() > MAX_BOOK_COUNT) {
        throw new IllegalArgumentException("it has too many");
      }
    } catch (IllegalArgumentException exception) {
      throw new ConfigError(
          "%s=%s must list the session's 1 to %d books, by number or registered name, such as %s=42,100-199,EQ-LDN: %s"
              .formatted(BOOKS, text, MAX_BOOK_COUNT, BOOKS, exception.getMessage()),
          exception);
    }
    return Set.copyOf(books);
  }

  /** Returns the end of the longest name that begins at {@code index}, or else of that item. */
  private static int findEndOfName(List<String> items, int index, Registry registry) {
    int endIndex = index + 1;
    String name = items.get(index).stripLeading();
    for (int next = index + 1;
        next < items.size() && name.length() < NameKind.MAX_NAME_LENGTH;
        next++) {
      name += "," + items.get(next);
      if (registry.findId(NameKind.BOOK, name.strip()) != null) {
        endIndex = next + 1;
      }
    }
    return endIndex;
  }

  private static LongStream streamBooks(String item, Registry registry) {
    Matcher range = BOOK_RANGE.matcher(item);
    if (!range.matches() || registry.findId(NameKind.BOOK, item) != null) {
      return LongStream.of(registry.getBookId(item));
    }
    long first = Long.parseLong(range.group(1));
    long last = Long.parseLong(range.group(2));
    if (last < first) {
      throw new IllegalArgumentException("range=" + item + " is empty");
    }
    return LongStream.rangeClosed(first, last);
  }
}
