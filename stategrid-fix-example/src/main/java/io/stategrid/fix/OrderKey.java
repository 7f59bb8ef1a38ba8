package io.stategrid.fix;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names an order within a session.
 *
 * @param id the ClOrdID; the OrderID of an order whose reports have none; or {@code
 *     OrderID/ClOrdID} if another order has had the ClOrdID
 * @param isClientId whether {@code id} is a ClOrdID
 */
record OrderKey(String id, boolean isClientId) {
  private static final Pattern LEG_PREFIX = Pattern.compile("^leg:[BS]-?[0-9]+[/#]");

  static OrderKey ofClientId(String clientOrderId) {
    return new OrderKey(clientOrderId, true);
  }

  /**
   * Returns null unless {@code rowKey} starts with the session's name. It may still belong to a
   * session with a longer name, if its id has a {@linkplain #findSeparator separator}.
   */
  static @Nullable OrderKey parseRowKey(String sessionName, String rowKey) {
    boolean isClientId = rowKey.startsWith(sessionName + "/");
    return isClientId || rowKey.startsWith(sessionName + "#")
        ? new OrderKey(rowKey.substring(sessionName.length() + 1), isClientId)
        : null;
  }

  /** Returns the index of the next separator in the id, from {@code startIndex} on, or -1. */
  int findSeparator(int startIndex) {
    for (int index = startIndex; index < id.length(); index++) {
      if (id.charAt(index) == '/' || id.charAt(index) == '#') {
        return index;
      }
    }
    return -1;
  }

  OrderKey qualifyKey(String venueOrderId) {
    return isClientId ? new OrderKey(venueOrderId + "/" + id, false) : this;
  }

  /** Returns the key of one of this spread's {@link LegOrders}. */
  OrderKey createLegKey(long instrument, boolean isBuy) {
    return new OrderKey(formatRowKey("leg:" + (isBuy ? "B" : "S") + instrument), false);
  }

  boolean isLegKey() {
    return !isClientId && LEG_PREFIX.matcher(id).lookingAt();
  }

  /** Returns {@link #id} without the prefix of {@link #createLegKey}. */
  String getReportedId() {
    return isClientId ? id : LEG_PREFIX.matcher(id).replaceFirst("");
  }

  boolean isQualifiedKeyOf(String clientOrderId) {
    return !isClientId && id.endsWith("/" + clientOrderId);
  }

  /** Returns an OrdStatusReqID. Orders in different books may have equal keys. */
  String formatRequestId(long book) {
    return formatRowKey(Long.toString(book));
  }

  /** Several sessions may trade one book, and FIX ids are unique only within a session. */
  String formatRowKey(String sessionName) {
    return sessionName + (isClientId ? "/" : "#") + id;
  }
}
