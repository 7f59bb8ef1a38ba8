package io.stategrid.internal.caller;

import java.util.ArrayList;
import java.util.List;

/** The sessions that have received completions in this duty cycle. Agent only. */
final class CompletionPublisher {
  private final List<CompletionRing> rings = new ArrayList<>();

  void addRing(CompletionRing ring) {
    rings.add(ring);
  }

  /** Lets the sessions see their completions. It must follow every delivery. */
  void publishCompletions() {
    while (!rings.isEmpty()) {
      rings.removeLast().publish();
    }
  }
}
