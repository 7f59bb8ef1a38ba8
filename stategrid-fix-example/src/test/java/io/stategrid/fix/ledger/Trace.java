package io.stategrid.fix.ledger;

import java.util.ArrayList;
import java.util.List;

/** The actions and FIX messages of one test, for its failure message. */
final class Trace {
  private static final int PRINTED_EVENT_COUNT = Integer.getInteger("ledger.traceLength", 80);

  private final List<String> events = new ArrayList<>();

  synchronized void addEvent(String event) {
    events.add(event);
  }

  /** Omits heartbeats, test requests and constant fields. */
  void addMessage(String direction, FixMessage message) {
    if (!"01".contains(message.getType())) {
      String text = message.text().replaceAll("(?<![^|])(8|9|10|22|49|52|55|56)=[^|]*\\|", "");
      addEvent("  " + direction + " " + text);
    }
  }

  synchronized String formatLastEvents() {
    int startIndex = Math.max(0, events.size() - PRINTED_EVENT_COUNT);
    return String.join("\n", events.subList(startIndex, events.size()));
  }
}
