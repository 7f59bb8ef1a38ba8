package io.stategrid.acceptance.checker;

import io.stategrid.Outcome;
import io.stategrid.acceptance.history.Event;
import io.stategrid.acceptance.history.Rules;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * When one machine found the positions of one key's order acknowledged and not yet acknowledged.
 * Both maps lead from a position to a time on that machine's clock, in units of {@link #UNIT_NS},
 * rounded so that the statement stays true. Entries that others imply are omitted.
 *
 * <pre>
 * for each map: i32 count | differences of its positions | differences of its times
 * differences:  the lowest byte of each, then the next byte of each, ..., which compresses well
 * </pre>
 *
 * @param acknowledged an update at the position had taken effect by that time: it had been
 *     acknowledged, or read {@code max_read_lead} earlier
 * @param missed no update at or after the position can have taken effect before that time,
 *     anywhere, because a read or an update did not include it
 */
public record KeyTimeline(NavigableMap<Long, Long> acknowledged, NavigableMap<Long, Long> missed) {
  static final long UNIT_NS = 100_000;

  /** Returns the timelines by key. */
  static List<KeyTimeline> createTimelines(List<Event> events, ReadBounds bounds) {
    List<KeyTimeline> timelines =
        Stream.generate(() -> new KeyTimeline(new TreeMap<>(), new TreeMap<>()))
            .limit(Rules.KEY_COUNT)
            .toList();
    events.forEach(event -> timelines.get(event.key()).addEvent(event, bounds));
    for (KeyTimeline timeline : timelines) {
      retainMonotonic(timeline.acknowledged.descendingMap(), -1);
      retainMonotonic(timeline.missed, 1);
    }
    return timelines;
  }

  static KeyTimeline readTimeline(DataInput input) throws IOException {
    return new KeyTimeline(readMap(input), readMap(input));
  }

  void writeTimeline(DataOutput output) throws IOException {
    for (NavigableMap<Long, Long> times : List.of(acknowledged, missed)) {
      output.writeInt(times.size());
      writeDifferences(output, List.copyOf(times.keySet()));
      writeDifferences(output, List.copyOf(times.values()));
    }
  }

  private void addEvent(Event event, ReadBounds bounds) {
    long position = event.key() < Rules.ACCOUNT_COUNT ? event.sequence() : event.version();
    if (event.kind() == Event.Kind.COMPLETE && Operations.getOutcome(event) == Outcome.APPLIED) {
      acknowledged.merge(position, Math.ceilDiv(event.endNs(), UNIT_NS), Math::min);
      missed.merge(position, Math.floorDiv(event.startNs(), UNIT_NS), Math::max);
    } else if ((event.kind() == Event.Kind.READ && position != Event.NO_SEQUENCE)
        || (event.kind() == Event.Kind.REGISTER_READ && event.operationId() != 0)) {
      long timeNs = event.startNs() - bounds.maxStalenessNs();
      acknowledged.merge(
          position, Math.ceilDiv(event.endNs() + bounds.maxReadLeadNs(), UNIT_NS), Math::min);
      missed.merge(position + 1, Math.floorDiv(timeNs, UNIT_NS), Math::max);
    }
  }

  /** Keeps the entries whose time, multiplied by {@code sign}, exceeds all before it. */
  private static void retainMonotonic(Map<Long, Long> times, int sign) {
    long maximum = Long.MIN_VALUE;
    for (var iterator = times.values().iterator(); iterator.hasNext(); ) {
      long time = sign * iterator.next();
      if (time <= maximum) {
        iterator.remove();
      }
      maximum = Math.max(maximum, time);
    }
  }

  private static void writeDifferences(DataOutput output, List<Long> values) throws IOException {
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      long previous = 0;
      for (long value : values) {
        output.writeByte((int) ((value - previous) >>> shift));
        previous = value;
      }
    }
  }

  private static NavigableMap<Long, Long> readMap(DataInput input) throws IOException {
    int count = input.readInt();
    long[] positions = readDifferences(input, count);
    long[] times = readDifferences(input, count);
    NavigableMap<Long, Long> map = new TreeMap<>();
    for (int index = 0; index < count; index++) {
      map.put(positions[index], times[index]);
    }
    return map;
  }

  private static long[] readDifferences(DataInput input, int count) throws IOException {
    long[] values = new long[count];
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      for (int index = 0; index < count; index++) {
        values[index] |= (long) input.readUnsignedByte() << shift;
      }
    }
    for (int index = 1; index < count; index++) {
      values[index] += values[index - 1];
    }
    return values;
  }
}
