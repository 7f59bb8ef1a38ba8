package io.stategrid.cli.operator;

import io.stategrid.cli.query.RowWriter;
import io.stategrid.risk.Decision;
import io.stategrid.risk.DecisionLog;
import io.stategrid.risk.Firm;
import io.stategrid.risk.LimitChange;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskModel;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Formats decision records as JSON objects, with names and decimal numbers. */
final class DecisionFormat {
  private final Registry registry;

  DecisionFormat(Registry registry) {
    this.registry = registry;
  }

  /** Returns the start of each line of the routing key's log, up to the number. */
  String formatPrefix(long routingKey) {
    String line = formatFields(createFields(routingKey, 0));
    return line.substring(0, line.length() - "0}".length());
  }

  /** Returns one line for each record and for each run of missing ones, in order. */
  List<String> formatBatch(long routingKey, DecisionLog.Batch batch) {
    List<String> lines = new ArrayList<>();
    long nextNumber = batch.firstNumber();
    for (Map.Entry<Long, Decision> entry : batch.decisions().entrySet()) {
      addGap(routingKey, nextNumber, entry.getKey(), lines);
      lines.add(formatDecision(routingKey, entry.getKey(), entry.getValue()));
      nextNumber = entry.getKey() + 1;
    }
    addGap(routingKey, nextNumber, batch.end().number(), lines);
    return lines;
  }

  String formatDecision(long routingKey, long number, Decision decision) {
    Map<String, Object> fields = createFields(routingKey, number);
    fields.put("time", Instant.ofEpochMilli(decision.timeMs()).toString());
    fields.put("kind", decision.kind().name().toLowerCase(Locale.ROOT));
    fields.put("scope", decision.getScope().formatName(registry));
    fields.put("caller", decision.caller());
    if (decision.kind().isOrder()) {
      addOrder(decision, fields);
    } else if (!decision.subject().isEmpty()) {
      fields.put("reason", decision.subject());
    }
    String detail = (decision.detail() + formatItems(decision)).strip();
    if (!detail.isEmpty()) {
      fields.put("detail", detail);
    }
    if (decision.lossEpoch() != 0) {
      fields.put("loss_epoch", Long.toString(decision.lossEpoch()));
    }
    return formatFields(fields);
  }

  private void addGap(long routingKey, long firstNumber, long endNumber, List<String> lines) {
    if (firstNumber < endNumber) {
      Map<String, Object> fields = createFields(routingKey, firstNumber);
      fields.put("kind", "gap");
      fields.put("count", endNumber - firstNumber);
      lines.add(formatFields(fields));
    }
  }

  private void addOrder(Decision decision, Map<String, Object> fields) {
    long id = decision.instrument();
    int priceScale = Firm.getPriceDecimalPlaces(id);
    fields.put("order", decision.subject());
    fields.put("status", decision.status().name());
    fields.put("instrument", formatInstrument(id));
    fields.put("quantity", decodeNumber(decision.quantity(), Firm.getQuantityDecimalPlaces(id)));
    fields.put("price", decodeNumber(decision.price(), priceScale));
    fields.put("mark", decodeNumber(decision.markPrice(), priceScale));
    fields.put("exposure", decodeNumber(decision.exposure(), RiskModel.DECIMAL_PLACES));
    fields.put("worst_net", decodeNumber(decision.worstNetAmount(), RiskModel.DECIMAL_PLACES));
    fields.put("net_limit", formatLimit(decision.netLimit(), RiskModel.DECIMAL_PLACES));
  }

  private String formatItems(Decision decision) {
    long[] items = decision.listItems();
    if (decision.kind() != Decision.Kind.LIMIT_CHANGE) {
      return Arrays.stream(items).mapToObj(registry::formatId).collect(Collectors.joining(","));
    }
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < items.length; index += 2) {
      long id = items[index];
      Object limit = formatLimit(items[index + 1], Firm.getQuantityDecimalPlaces(id));
      text.append("position=").append(formatInstrument(id)).append('=').append(limit).append(' ');
    }
    return text.toString();
  }

  /** A refused order can name an instrument that nobody has registered. */
  private String formatInstrument(long id) {
    try {
      return registry.getInstrument(id).name();
    } catch (IllegalArgumentException _) {
      return Long.toString(id);
    }
  }

  private Map<String, Object> createFields(long routingKey, long number) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("book", routingKey == Firm.KEY ? "" : registry.formatId(routingKey));
    fields.put("number", number);
    return fields;
  }

  private static Object formatLimit(long limit, int scale) {
    return limit == LimitChange.NO_LIMIT ? "none" : decodeNumber(limit, scale);
  }

  /** Its {@code toString} has no exponent unless the number is below 0.000001. */
  private static BigDecimal decodeNumber(long number, int scale) {
    BigDecimal value = BigDecimal.valueOf(number, scale).stripTrailingZeros();
    return value.setScale(Math.max(0, value.scale()), RoundingMode.UNNECESSARY);
  }

  private static String formatFields(Map<String, Object> fields) {
    return RowWriter.formatJsonObject(List.copyOf(fields.keySet()), List.copyOf(fields.values()));
  }
}
