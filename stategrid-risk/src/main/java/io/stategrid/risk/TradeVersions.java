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
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The quantities of one trade over time: the original one, and then each amendment in the venue's
 * order. The list does not depend on the order of arrival, and so neither does the trade's quantity
 * at a cutoff.
 */
final class TradeVersions {
  /**
   * @param id the digest of an amendment's id; 0 for the trade, or if an earlier release booked it
   * @param quantity signed; 0 after a bust
   * @param statementId the last statement that has listed the amendment, or 0
   */
  private record Version(long id, long timeMs, long quantity, long statementId) {}

  private static final int VERSION_LENGTH = 4 * Long.BYTES;

  /** Keeps the row within {@code Limits.MAX_VALUE_LENGTH}. */
  private static final int MAX_VERSION_COUNT = 256;

  private final List<Version> versions = new ArrayList<>();
  private final SortedMap<Long, Long> storedChangesByTime;

  TradeVersions(Row<Trade> trade) {
    for (ByteBuffer bytes = ByteBuffer.wrap(trade.getBytes(VERSIONS)); bytes.hasRemaining(); ) {
      versions.add(new Version(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong()));
    }
    if (versions.isEmpty()) {
      long quantity = trade.getBoolean(BUSTED) ? 0 : trade.getLong(QUANTITY);
      long amendmentTimeMs = trade.getLong(AMENDMENT_TIME_MS);
      if (amendmentTimeMs != 0) {
        versions.add(new Version(0, trade.getLong(TIME_MS), trade.getLong(REPORTED_QUANTITY), 0));
      }
      versions.add(new Version(0, Math.max(amendmentTimeMs, trade.getLong(TIME_MS)), quantity, 0));
    }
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
    return versions.getLast().id == 0 ? 0 : versions.getLast().timeMs;
  }

  boolean hasQuantity(long signedQuantity) {
    return versions.stream().anyMatch(version -> version.quantity == signedQuantity);
  }

  boolean hasAmendment(OrderReport amendment) {
    return findIndex(amendment) >= 0;
  }

  boolean isNewest(OrderReport amendment) {
    return findIndex(amendment) == versions.size() - 1;
  }

  boolean isListed(OrderReport amendment) {
    int index = findIndex(amendment);
    return index >= 0 && versions.get(index).statementId != 0;
  }

  void setTrade(long timeMs, long signedQuantity) {
    versions.set(0, new Version(0, timeMs, signedQuantity, 0));
  }

  /**
   * Adds an amendment, or moves it to its index in a statement. Among equal times, live reports
   * arrive in the venue's order, and a statement lists a prefix of that order.
   */
  void putAmendment(OrderReport amendment) {
    long statementId = amendment.statementId();
    long timeMs = amendment.timeMs();
    int index = findIndex(amendment);
    if (index >= 0) {
      if (versions.get(index).statementId >= statementId) {
        return;
      }
      timeMs = versions.remove(index).timeMs;
    }
    for (index = 1; index < versions.size(); index++) {
      Version next = versions.get(index);
      if (next.timeMs > timeMs || (next.timeMs == timeMs && next.statementId < statementId)) {
        break;
      }
    }
    long quantity = amendment.type() == ReportType.BUST ? 0 : amendment.getSignedQuantity();
    versions.add(index, new Version(computeId(amendment), timeMs, quantity, statementId));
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
      bytes.putLong(version.id).putLong(version.timeMs);
      bytes.putLong(version.quantity).putLong(version.statementId);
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

  private int findIndex(OrderReport amendment) {
    long id = computeId(amendment);
    for (int index = 1; index < versions.size(); index++) {
      if (versions.get(index).id == id) {
        return index;
      }
    }
    return -1;
  }

  private static long computeId(OrderReport amendment) {
    return OrderReport.computeDigest(amendment.type() + "/" + amendment.executionId());
  }
}
