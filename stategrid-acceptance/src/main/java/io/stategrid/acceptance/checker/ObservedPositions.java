package io.stategrid.acceptance.checker;

import io.stategrid.acceptance.history.Event;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The highest position in one key's order that each client, and any client, had seen at each time.
 * Events must be checked and added in the order of their start times.
 */
final class ObservedPositions {
  private final Findings findings;
  private final ReadBounds bounds;
  private final NavigableMap<Long, Long> ofAllClients = new TreeMap<>();
  private final NavigableMap<Long, Long> released = new TreeMap<>();
  private final Map<Integer, NavigableMap<Long, Long>> byClient = new HashMap<>();

  ObservedPositions(Findings findings, ReadBounds bounds) {
    this.bounds = bounds;
    this.findings = findings;
  }

  void addObservation(Event event, long position) {
    addPosition(ofAllClients, event.endNs(), position);
    addPosition(getClientPositions(event), event.endNs(), position);
    boolean isAcknowledged =
        event.kind() == Event.Kind.COMPLETE || event.kind() == Event.Kind.JOURNAL;
    addPosition(released, event.endNs() + (isAcknowledged ? 0 : bounds.maxReadLeadNs()), position);
  }

  /** Returns the lowest position that {@code read} may return. */
  long getReadMinimum(Event read) {
    return Math.max(getOwnMinimum(read), getFreshMinimum(read));
  }

  void checkRead(Event read, long position) {
    long ownMinimum = getOwnMinimum(read);
    long freshMinimum = getFreshMinimum(read);
    findings.addCheck(Guarantee.MONOTONIC_READ, position >= ownMinimum, read, ownMinimum);
    findings.addCheck(Guarantee.FRESHNESS, position >= freshMinimum, read, freshMinimum);
    addObservation(read, position);
  }

  /** Checks an update that executed on {@code inputPosition}. No staleness is allowed for it. */
  void checkUpdate(Event completion, long inputPosition) {
    long minimum = getPositionBefore(ofAllClients, completion.startNs());
    findings.addCheck(Guarantee.UPDATE_ORDER, inputPosition >= minimum, completion, minimum);
  }

  private long getOwnMinimum(Event read) {
    return getPositionBefore(getClientPositions(read), read.startNs());
  }

  private long getFreshMinimum(Event read) {
    return getPositionBefore(released, read.startNs() - bounds.maxStalenessNs());
  }

  private NavigableMap<Long, Long> getClientPositions(Event event) {
    return byClient.computeIfAbsent(event.clientId(), _ -> new TreeMap<>());
  }

  private static long getPositionBefore(NavigableMap<Long, Long> positions, long timeNs) {
    Map.Entry<Long, Long> entry = positions.lowerEntry(timeNs);
    return entry == null ? 0 : entry.getValue();
  }

  /** Keeps the positions rising with time. */
  private static void addPosition(NavigableMap<Long, Long> positions, long timeNs, long position) {
    if (position > getPositionBefore(positions, timeNs + 1)) {
      positions.put(timeNs, position);
      for (Map.Entry<Long, Long> later = positions.higherEntry(timeNs);
          later != null && later.getValue() <= position;
          later = positions.higherEntry(timeNs)) {
        positions.remove(later.getKey());
      }
    }
  }
}
