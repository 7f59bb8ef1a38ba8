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
  private static final Pattern BOOK_RANGE = Pattern.compile("(-?[0-9]+)(?:\\s*-\\s*(-?[0-9]+))?");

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

  private static SessionID getSessionId(SessionSettings settings) throws ConfigError {
    List<SessionID> sessionIds = new ArrayList<>();
    settings.sectionIterator().forEachRemaining(sessionIds::add);
    if (sessionIds.size() != 1) {
      throw new ConfigError("sessionCount=" + sessionIds.size() + " must be 1");
    }
    return sessionIds.getFirst();
  }

  void applyRequiredSettings(SessionSettings settings) {
    REQUIRED_SETTINGS.forEach((name, value) -> settings.setBool(sessionId, name, value));
    // Otherwise the start reads the header of each message that an earlier release has stored.
    settings.setLong(sessionId, FileStoreFactory.SETTING_FILE_STORE_MAX_CACHED_MSGS, 0);
  }

  private static String getValue(
      SessionSettings settings, SessionID sessionId, String key, String defaultValue)
      throws ConfigError {
    return settings.isSetting(sessionId, key)
        ? settings.getString(sessionId, key).strip()
        : defaultValue;
  }

  private static Set<Long> parseBooks(String text, Registry registry) throws ConfigError {
    String error =
        "%s=%s must list the session's 1 to %d books, by number or registered name, such as %s=42,100-199,EQ-LDN"
            .formatted(BOOKS, text, MAX_BOOK_COUNT, BOOKS);
    Set<Long> books = new HashSet<>();
    for (String item : text.split(",", -1)) {
      Matcher range = BOOK_RANGE.matcher(item.strip());
      if (!range.matches()) {
        Long id = registry.findId(NameKind.BOOK, item.strip());
        if (id == null || books.size() >= MAX_BOOK_COUNT) {
          throw new ConfigError(error);
        }
        books.add(id);
        continue;
      }
      try {
        long first = Long.parseLong(range.group(1));
        long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
        LongStream.rangeClosed(first, last).limit(MAX_BOOK_COUNT + 1).forEach(books::add);
        if (last < first || books.size() > MAX_BOOK_COUNT) {
          throw new ConfigError(error);
        }
      } catch (NumberFormatException exception) {
        throw new ConfigError(error, exception);
      }
    }
    return Set.copyOf(books);
  }
}
