package io.stategrid.risk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.Limits;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Derives the id that an order has in the grid from the ids that its venue knows. */
public final class OrderIds {
  private OrderIds() {}

  /**
   * Returns the first id of an order for which {@code isUsed} is false.
   *
   * @param clientOrderId the order's first one; null if it has none, and then it needs the venue's
   */
  public static String selectId(
      String source,
      @Nullable String clientOrderId,
      @Nullable String venueOrderId,
      Predicate<String> isUsed) {
    String suffix = "#" + venueOrderId + (clientOrderId == null ? "" : "/" + clientOrderId);
    String id = clientOrderId == null ? qualifyId(source, suffix) : formatId(source, clientOrderId);
    for (; isUsed.test(id); suffix += "+") {
      id = qualifyId(source, suffix);
    }
    return id;
  }

  /** Returns the id of an order whose {@code clientOrderId} no other open order has had. */
  public static String formatId(String source, String clientOrderId) {
    // Otherwise "SUB/a" would have the id of "a" in the source whose name ends with "/SUB".
    boolean hasSeparator = clientOrderId.contains("/") || clientOrderId.contains("#");
    return qualifyId(source, (hasSeparator ? "#/" : "/") + clientOrderId);
  }

  /** See {@link Reconciler#resolveOrderIds}. */
  static List<OrderReport> resolveEntries(
      String source, Map<String, OrderState> storedOrders, List<OrderReport> entries) {
    Map<Long, String> idsByVenueId = new HashMap<>();
    Set<String> usedIds = new HashSet<>();
    storedOrders.forEach((id, order) -> {
      if (order.venueOrderId() != 0) {
        usedIds.add(id);
        idsByVenueId.merge(
            order.venueOrderId(),
            id,
            (otherId, _) ->
                storedOrders.getOrDefault(otherId, order).updateTimeMs() > order.updateTimeMs()
                    ? otherId
                    : id);
      }
    });
    for (OrderReport entry : entries) {
      if (!entry.isExecution() && !entry.leg() && entry.venueOrderId() != 0) {
        String id = idsByVenueId.get(entry.venueOrderId());
        if (id == null) {
          id =
              usedIds.contains(entry.orderId())
                  ? selectId(source, null, Long.toString(entry.venueOrderId()), usedIds::contains)
                  : entry.orderId();
        }
        usedIds.add(id);
        idsByVenueId.put(entry.venueOrderId(), id);
      }
    }
    return entries.stream()
        .map(entry ->
            entry.toBuilder()
                .setOrder(idsByVenueId.getOrDefault(entry.venueOrderId(), entry.orderId()))
                .build())
        .toList();
  }

  private static String qualifyId(String source, String suffix) {
    String id = source + suffix;
    return id.getBytes(UTF_8).length <= Limits.MAX_KEY_LENGTH
        ? id
        : source + "#" + OrderReport.computeDigest(suffix);
  }
}
