package io.stategrid.risk;

import static io.stategrid.risk.TradeProcessors.AMENDMENT_TIME_MS;
import static io.stategrid.risk.TradeProcessors.BUSTED;
import static io.stategrid.risk.TradeProcessors.QUANTITY;
import static io.stategrid.risk.TradeProcessors.REPORTED_QUANTITY;
import static io.stategrid.risk.TradeProcessors.TIME_MS;
import static io.stategrid.risk.TradeProcessors.VERSIONS;

import io.stategrid.Row;
import io.stategrid.risk.TradeProcessors.Trade;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The quantities of one trade over time: the original one, and then each amendment in the venue's
 * order. The list does not depend on the order of arrival, and so neither does the trade's quantity
 * at a cutoff.
 */
final class TradeVersions {
  /**
   * A statement may name an amendment differently from its live report, so each has its own id.
   *
   * @param liveId the digest of the id in a live report, or 0
   * @param listedId the digest of the id in the last statement that has listed it, or 0
   * @param statementId that statement, or 0
   * @param quantity signed; 0 after a bust
   */
  private record Version(long liveId, long listedId, long statementId, long timeMs, long quantity) {
    /** Describes the trade, or an amendment that an earlier release has booked. */
    Version(long timeMs, long quantity) {
      this(0, 0, 0, timeMs, quantity);
    }

    boolean hasId(long id) {
      return liveId == id || listedId == id;
    }

    boolean hasTerms(OrderReport amendment) {
      return timeMs == amendment.timeMs() && quantity == getAmendedQuantity(amendment);
    }
  }

  private static final int VERSION_LENGTH = 5 * Long.BYTES;

  /** Keeps the row within {@code Limits.MAX_VALUE_LENGTH}. */
  private static final int MAX_VERSION_COUNT = 256;

  private final List<Version> versions = new ArrayList<>();
  private final SortedMap<Long, Long> storedChangesByTime;

  /**
   * The last quantity other than 0 of a trade with one amendment; else 0. Release 0.4 stored
   * several amendments as one, so no version may have it.
   */
  private final long unversionedQuantity;

  TradeVersions(Row<Trade> trade) {
    for (ByteBuffer bytes = ByteBuffer.wrap(trade.getBytes(VERSIONS)); bytes.hasRemaining(); ) {
      versions.add(
          new Version(
              bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong()));
    }
    if (versions.isEmpty()) {
      long quantity = trade.getBoolean(BUSTED) ? 0 : trade.getLong(QUANTITY);
      long amendmentTimeMs = trade.getLong(AMENDMENT_TIME_MS);
      if (amendmentTimeMs != 0) {
        versions.add(new Version(trade.getLong(TIME_MS), trade.getLong(REPORTED_QUANTITY)));
      }
      versions.add(new Version(Math.max(amendmentTimeMs, trade.getLong(TIME_MS)), quantity));
    }
    unversionedQuantity = versions.size() == 2 ? trade.getLong(QUANTITY) : 0;
    storedChangesByTime = computeChanges();
  }

  /** Returns the time from which the trade counts, or 0 if only its amendments are known. */
  long getTradeTimeMs() {
    return versions.getFirst().timeMs;
  }

  long getQuantity() {
    return versions.getLast().quantity;
  }

  /** Returns the time of the newest amendment, or 0 if its id is unknown. */
  long getAmendmentTimeMs() {
    return versions.getLast().liveId == 0 && versions.getLast().listedId == 0
        ? 0
        : versions.getLast().timeMs;
  }

  /** {@code signedQuantity} must not be 0. */
  boolean hasQuantity(long signedQuantity) {
    return signedQuantity == unversionedQuantity
        || versions.stream().anyMatch(version -> version.quantity == signedQuantity);
  }

  boolean hasAmendment(OrderReport amendment) {
    return findIndex(amendment) >= 0;
  }

  boolean isNewest(OrderReport amendment) {
    Version newest = versions.getLast();
    return versions.size() > 1
        && (newest.hasId(computeId(amendment)) || newest.hasTerms(amendment));
  }

  boolean isListed(OrderReport amendment) {
    int index = findIndex(amendment);
    return index >= 0 && versions.get(index).statementId != 0;
  }

  void setTrade(long timeMs, long signedQuantity) {
    versions.set(0, new Version(timeMs, signedQuantity));
  }

  /**
   * Adds an amendment, or moves it to its index in a statement. Among equal times, live reports
   * arrive in the venue's order, and a statement lists a prefix of that order.
   */
  void putAmendment(OrderReport amendment) {
    long statementId = amendment.statementId();
    long id = computeId(amendment);
    int index = findIndex(amendment);
    Version version =
        index >= 0
            ? versions.get(index)
            : new Version(amendment.timeMs(), getAmendedQuantity(amendment));
    if (statementId == 0) {
      version =
          new Version(id, version.listedId, version.statementId, version.timeMs, version.quantity);
      if (index >= 0) {
        versions.set(index, version);
        return;
      }
    } else if (version.statementId < statementId) {
      version = new Version(version.liveId, id, statementId, version.timeMs, version.quantity);
      if (index >= 0) {
        versions.remove(index);
      }
    } else {
      return;
    }
    for (index = 1; index < versions.size(); index++) {
      Version next = versions.get(index);
      if (next.timeMs > version.timeMs
          || (next.timeMs == version.timeMs && next.statementId < statementId)) {
        break;
      }
    }
    versions.add(index, version);
  }

  /** Takes over the amendments of {@code other}, whose row has turned out to be a correction's. */
  void takeAmendments(TradeVersions other) {
    List<Version> amendments = other.versions.subList(1, other.versions.size());
    versions.addAll(amendments);
    amendments.clear();
    versions.subList(1, versions.size()).sort(Comparator.comparingLong(Version::timeMs));
  }

  /**
   * Writes the list to {@code trade}. Returns, for each time, the signed quantity by which the
   * amendments differ from those that were stored.
   */
  SortedMap<Long, Long> saveVersions(Row<Trade> trade) {
    SortedMap<Long, Long> changesByTime = computeChanges();
    storedChangesByTime.forEach(
        (timeMs, change) -> changesByTime.merge(timeMs, Math.negateExact(change), Math::addExact));
    changesByTime.values().removeIf(change -> change == 0);
    if (versions.size() > MAX_VERSION_COUNT) {
      versions.remove(1);
    }
    ByteBuffer bytes = ByteBuffer.allocate(versions.size() * VERSION_LENGTH);
    for (Version version : versions) {
      bytes.putLong(version.liveId).putLong(version.listedId).putLong(version.statementId);
      bytes.putLong(version.timeMs).putLong(version.quantity);
    }
    trade.setBytes(VERSIONS, bytes.array(), 0, bytes.capacity());
    trade.setLong(AMENDMENT_TIME_MS, versions.size() > 1 ? versions.getLast().timeMs : 0);
    trade.setBoolean(BUSTED, versions.size() > 1 && getQuantity() == 0);
    if (getQuantity() != 0) {
      trade.setLong(QUANTITY, getQuantity()); // Its sign is the row's side.
    }
    return changesByTime;
  }

  private SortedMap<Long, Long> computeChanges() {
    SortedMap<Long, Long> changesByTime = new TreeMap<>();
    for (int index = 1; index < versions.size(); index++) {
      Version version = versions.get(index);
      changesByTime.merge(
          version.timeMs,
          Math.subtractExact(version.quantity, versions.get(index - 1).quantity),
          Math::addExact);
    }
    return changesByTime;
  }

  /** Without its id, the amendment is the first with its terms that no such report has matched. */
  private int findIndex(OrderReport amendment) {
    long id = computeId(amendment);
    long statementId = amendment.statementId();
    Predicate<Version> isUnmatched =
        version -> statementId == 0 ? version.liveId == 0 : version.statementId < statementId;
    List<Predicate<Version>> rules =
        List.of(
            version -> (statementId == 0 ? version.liveId : version.listedId) == id,
            isUnmatched.and(version -> version.hasId(id)),
            isUnmatched.and(version -> version.hasTerms(amendment)));
    for (Predicate<Version> rule : rules) {
      for (int index = 1; index < versions.size(); index++) {
        if (rule.test(versions.get(index))) {
          return index;
        }
      }
    }
    return -1;
  }

  private static long getAmendedQuantity(OrderReport amendment) {
    return amendment.type() == ReportType.BUST ? 0 : amendment.getSignedQuantity();
  }

  private static long computeId(OrderReport amendment) {
    return OrderReport.computeDigest(amendment.type() + "/" + amendment.executionId());
  }
}
