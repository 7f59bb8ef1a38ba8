package io.stategrid.fix;

import io.stategrid.risk.ReportType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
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
 * Gives each bust and correction among a reply's TradeCaptureReports the ExecRefID of its trade.
 * FIX 4.4 does not define that tag for them: they name an earlier report in TradeReportRefID, or
 * repeat its ExecID. An entry that stays without an ExecRefID cannot be read.
 */
final class TradeCaptureEntries {
  /** No amendment changes these tags of its trade. */
  private static final List<Integer> TERM_TAGS =
      List.of(Account.FIELD, SecurityID.FIELD, Side.FIELD);

  /** An amendment takes these tags from its trade. */
  private static final List<Integer> INHERITED_TAGS =
      List.of(
          Account.FIELD,
          SecurityID.FIELD,
          Side.FIELD,
          TradeDate.FIELD,
          OrderID.FIELD,
          ClOrdID.FIELD,
          MultiLegReportingType.FIELD);

  private final Map<String, VenueReport> entriesByReportId = new HashMap<>();
  private final Map<List<@Nullable String>, VenueReport> tradesByKey = new HashMap<>();
  private final Map<VenueReport, Integer> amendmentCountsByTrade = new IdentityHashMap<>();
  private final List<VenueReport> entries = new ArrayList<>();
  private final List<Long> unresolvedTimesMs = new ArrayList<>();

  TradeCaptureEntries(List<VenueReport> reply) {
    for (VenueReport entry : reply) {
      try {
        indexEntry(entry);
      } catch (IllegalArgumentException _) {
        // Reading the entry for its book throws again.
      }
    }
    for (VenueReport entry : reply) {
      try {
        entries.addAll(resolveEntry(entry));
      } catch (IllegalArgumentException _) {
        entries.add(entry);
      }
    }
  }

  List<VenueReport> getEntries() {
    return entries;
  }

  /** Returns the earliest TransactTime of an amendment whose trade the reply does not list. */
  OptionalLong findUnresolvedTimeMs() {
    return unresolvedTimesMs.stream().mapToLong(Long::longValue).min();
  }

  private void indexEntry(VenueReport entry) {
    String reportId = entry.fields().findValue(TradeReportID.FIELD);
    if (reportId != null) {
      entriesByReportId.putIfAbsent(reportId, entry);
    }
    if (entry.getType() == ReportType.TRADE) {
      tradesByKey.putIfAbsent(createKey(entry), entry);
    }
  }

  private List<VenueReport> resolveEntry(VenueReport entry) {
    FixFields fields = entry.fields();
    if (!entry.isAmendment() || fields.hasTag(ExecRefID.FIELD)) {
      return List.of(entry);
    }
    List<VenueReport> versions = listEarlierVersions(entry);
    if (versions.isEmpty()) {
      unresolvedTimesMs.add(entry.getTimeMs(TransactTime.FIELD));
      return List.of(entry);
    }
    VenueReport trade = versions.getLast();
    Map<Integer, String> values = new HashMap<>();
    INHERITED_TAGS.stream()
        .filter(trade.fields()::hasTag)
        .forEach(tag -> values.put(tag, trade.fields().getValue(tag)));
    if (entry.getType() == ReportType.CORRECTION
        && TERM_TAGS.stream()
            .anyMatch(tag -> fields.hasTag(tag) && !fields.getValue(tag).equals(values.get(tag)))) {
      // It moves the trade, so it is unreadable in the trade's book and in its own.
      return List.of(entry, entry.withValues(values));
    }
    if (!fields.hasTag(LastQty.FIELD) && entry.getType() == ReportType.BUST) {
      values.put(LastQty.FIELD, versions.getFirst().fields().getValue(LastQty.FIELD));
    }
    String tradeId = trade.fields().getValue(trade.isAmendment() ? ExecRefID.FIELD : ExecID.FIELD);
    values.put(ExecRefID.FIELD, tradeId);
    int amendmentNumber = amendmentCountsByTrade.merge(trade, 1, Integer::sum);
    String executionId = fields.findValue(ExecID.FIELD);
    if (executionId == null
        || versions.stream()
            .anyMatch(version -> version.fields().hasValue(ExecID.FIELD, executionId))) {
      values.put(ExecID.FIELD, tradeId + "#" + amendmentNumber);
    }
    return List.of(entry.withValues(values));
  }

  /**
   * Returns the entries that {@code amendment} supersedes, newest first, up to a trade or an entry
   * with an ExecRefID. The result is empty if the reply lacks one of them.
   */
  private List<VenueReport> listEarlierVersions(VenueReport amendment) {
    List<VenueReport> versions = new ArrayList<>();
    VenueReport version = amendment;
    do {
      VenueReport referenced =
          entriesByReportId.get(version.fields().findValue(TradeReportRefID.FIELD));
      version = referenced != null ? referenced : tradesByKey.get(createKey(version));
      if (version == null) {
        return List.of();
      }
      if (version.getType() == ReportType.BUST || versions.contains(version)) {
        throw new IllegalArgumentException("TradeReportRefID must name a trade or a correction");
      }
      versions.add(version);
    } while (version.isAmendment() && !version.fields().hasTag(ExecRefID.FIELD));
    return versions;
  }

  private static List<@Nullable String> createKey(VenueReport entry) {
    return Stream.of(ExecID.FIELD, TradeDate.FIELD, SecurityID.FIELD, Side.FIELD)
        .map(entry.fields()::findValue)
        .toList();
  }
}
