package io.stategrid.fix;

import io.stategrid.risk.ReportType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.ExecID;
import quickfix.field.ExecRefID;
import quickfix.field.LastQty;
import quickfix.field.MultiLegReportingType;
import quickfix.field.OrderID;
import quickfix.field.SecurityID;
import quickfix.field.Side;
import quickfix.field.TradeDate;
import quickfix.field.TradeReportID;
import quickfix.field.TradeReportRefID;
import quickfix.field.TransactTime;

/**
 * Gives each bust and correction among a reply's TradeCaptureReports the ExecRefID and TradeDate of
 * its trade. In FIX 4.4 they name an earlier report in TradeReportRefID, or repeat its ExecID. Both
 * ids may restart each day. An entry that stays without an ExecRefID cannot be read.
 */
final class TradeCaptureEntries {
  /** No amendment changes these tags of its trade. */
  private static final List<Integer> TERM_TAGS =
      List.of(Account.FIELD, SecurityID.FIELD, MultiLegReportingType.FIELD, OrderID.FIELD);

  private static final List<Integer> INHERITED_TAGS =
      Stream.concat(TERM_TAGS.stream(), Stream.of(Side.FIELD, TradeDate.FIELD)).toList();

  /** A trade and its amendments so far. */
  private static final class TradeHistory {
    /** The trade's entry, or that of its first listed amendment. */
    final FixFields first;

    final String tradeId;
    final List<BigDecimal> quantities = new ArrayList<>();
    int amendmentCount;

    TradeHistory(FixFields first, String tradeId) {
      this.first = first;
      this.tradeId = tradeId;
    }
  }

  private final Map<String, Set<TradeHistory>> historiesByReportId = new HashMap<>();
  private final Map<String, Set<TradeHistory>> historiesByExecutionId = new HashMap<>();
  private final List<VenueReport> entries = new ArrayList<>();
  private final List<Long> unresolvedTimesMs = new ArrayList<>();

  /** {@code reply} has the oldest entry first. */
  TradeCaptureEntries(List<VenueReport> reply) {
    for (VenueReport entry : reply) {
      try {
        entries.add(entry.isDropCopy() ? entry : resolveEntry(entry));
      } catch (IllegalArgumentException _) {
        entries.add(entry); // Reading it for its book throws again.
      }
    }
  }

  List<VenueReport> getEntries() {
    return entries;
  }

  /** Returns the earliest TransactTime of an amendment whose trade may precede the reply. */
  OptionalLong findUnresolvedTimeMs() {
    return unresolvedTimesMs.stream().mapToLong(Long::longValue).min();
  }

  private VenueReport resolveEntry(VenueReport entry) {
    FixFields fields = entry.fields();
    if (!entry.isAmendment()) {
      addVersion(new TradeHistory(fields, fields.getValue(ExecID.FIELD)), fields);
      return entry;
    }
    boolean isBust = entry.getType() == ReportType.BUST;
    TradeHistory history = findHistory(entry);
    // The grid refuses a correction of a trade that it does not know, but reverses a bust's.
    if (history == null
        ? isBust || !fields.hasTag(ExecRefID.FIELD)
        : !hasTradeDate(fields, history)) {
      unresolvedTimesMs.add(entry.getTimeMs(TransactTime.FIELD));
    }
    if (history == null) {
      if (!fields.hasTag(ExecRefID.FIELD)) {
        // It may move a trade to another book, so it is unreadable in that trade's book too.
        getHistories(historiesByReportId, fields, TradeReportRefID.FIELD)
            .forEach(
                named -> entries.add(entry.withValues(copyTags(named, List.of(Account.FIELD)))));
      } else if (!isBust) {
        addVersion(new TradeHistory(fields, fields.getValue(ExecRefID.FIELD)), fields);
      }
      return entry;
    }
    Map<Integer, String> values = copyTags(history, INHERITED_TAGS);
    if (!fields.hasTag(ClOrdID.FIELD)) {
      values.putAll(copyTags(history, List.of(ClOrdID.FIELD)));
    }
    history.amendmentCount++;
    if (!fields.hasTag(ExecRefID.FIELD)) {
      values.put(ExecRefID.FIELD, history.tradeId);
      if (!fields.hasTag(ExecID.FIELD)
          || getHistories(historiesByExecutionId, fields, ExecID.FIELD).contains(history)) {
        values.put(ExecID.FIELD, history.tradeId + "#" + history.amendmentCount);
      }
    }
    if (!isBust) {
      addVersion(history, fields);
    } else if (!fields.hasTag(LastQty.FIELD) || history.quantities.contains(getQuantity(fields))) {
      // If the position file has the trade, the grid reverses this quantity.
      values.put(LastQty.FIELD, history.quantities.getLast().toPlainString());
    }
    return entry.withValues(values);
  }

  /** Returns the only trade that fits the amendment, on its TradeDate or else before; or null. */
  private @Nullable TradeHistory findHistory(VenueReport amendment) {
    FixFields fields = amendment.fields();
    List<TradeHistory> candidates =
        fields.hasTag(ExecRefID.FIELD)
            ? listMatches(amendment, historiesByExecutionId, ExecRefID.FIELD)
            : listMatches(amendment, historiesByReportId, TradeReportRefID.FIELD);
    if (candidates.isEmpty() && !fields.hasTag(ExecRefID.FIELD)) {
      candidates = listMatches(amendment, historiesByExecutionId, ExecID.FIELD);
    }
    List<TradeHistory> sameDay =
        candidates.stream().filter(history -> hasTradeDate(fields, history)).toList();
    candidates = sameDay.isEmpty() ? candidates : sameDay;
    return candidates.size() == 1 ? candidates.getFirst() : null;
  }

  private static List<TradeHistory> listMatches(
      VenueReport amendment, Map<String, Set<TradeHistory>> index, int idTag) {
    FixFields fields = amendment.fields();
    String tradeDate = fields.findValue(TradeDate.FIELD);
    return getHistories(index, fields, idTag).stream()
        .filter(history ->
            TERM_TAGS.stream().allMatch(tag -> agreesInTag(fields, history, tag))
                && (TradeReportTypes.isReversal(fields) || agreesInTag(fields, history, Side.FIELD))
                && (tradeDate == null
                    || history.first.getValue(TradeDate.FIELD).compareTo(tradeDate) <= 0))
        .toList();
  }

  private void addVersion(TradeHistory history, FixFields version) {
    history.quantities.add(getQuantity(version));
    indexHistory(historiesByReportId, version.findValue(TradeReportID.FIELD), history);
    indexHistory(historiesByExecutionId, version.findValue(ExecID.FIELD), history);
    indexHistory(historiesByExecutionId, history.tradeId, history);
  }

  private static void indexHistory(
      Map<String, Set<TradeHistory>> index, @Nullable String id, TradeHistory history) {
    if (id != null) {
      index.computeIfAbsent(id, _ -> new LinkedHashSet<>()).add(history);
    }
  }

  private static Set<TradeHistory> getHistories(
      Map<String, Set<TradeHistory>> index, FixFields fields, int idTag) {
    return index.getOrDefault(fields.findValue(idTag), Set.of());
  }

  private static boolean agreesInTag(FixFields amendment, TradeHistory history, int tag) {
    return !amendment.hasTag(tag)
        || !history.first.hasTag(tag)
        || history.first.hasValue(tag, amendment.getValue(tag));
  }

  private static boolean hasTradeDate(FixFields amendment, TradeHistory history) {
    return amendment.hasValue(TradeDate.FIELD, history.first.getValue(TradeDate.FIELD));
  }

  private static BigDecimal getQuantity(FixFields fields) {
    return fields.getDecimal(LastQty.FIELD).stripTrailingZeros();
  }

  private static Map<Integer, String> copyTags(TradeHistory history, List<Integer> tags) {
    Map<Integer, String> values = new HashMap<>();
    tags.stream()
        .filter(history.first::hasTag)
        .forEach(tag -> values.put(tag, history.first.getValue(tag)));
    return values;
  }
}
