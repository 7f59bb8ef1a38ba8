package io.stategrid.fix;

import org.jspecify.annotations.Nullable;

/**
 * Names an order within a session.
 *
 * @param id the ClOrdID, or the OrderID of an order whose reports have none
 * @param isClientId whether {@code id} is a ClOrdID
 */
record OrderKey(String id, boolean isClientId) {
  static OrderKey ofClientId(String clientOrderId) {
    return new OrderKey(clientOrderId, true);
  }

  /** Returns null if {@code rowKey} belongs to another session. */
  static @Nullable OrderKey parseRowKey(String sessionName, String rowKey) {
    boolean isClientId = rowKey.startsWith(sessionName + "/");
    return isClientId || rowKey.startsWith(sessionName + "#")
        ? new OrderKey(rowKey.substring(sessionName.length() + 1), isClientId)
        : null;
  }

  /** Several sessions may trade one book, and FIX ids are unique only within a session. */
  String formatRowKey(String sessionName) {
    return sessionName + (isClientId ? "/" : "#") + id;
  }
}
