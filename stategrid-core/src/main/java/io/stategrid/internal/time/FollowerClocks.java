package io.stategrid.internal.time;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.stategrid.internal.protocol.MessageReader;
import java.util.ArrayList;
import java.util.List;

/** The newest clock sample that a primary has of each of its followers. */
final class FollowerClocks {
  private static final long MAX_SAMPLE_AGE_NS = 5_000_000_000L;
  private static final int MAX_FOLLOWER_COUNT = 16;

  /** A sample that was taken between the local times {@code requestNs} and {@code receiptNs}. */
  private static final class Reading {
    long nodeId;
    long bootId;
    long monotonicMs;
    long wallMs;
    long requestNs;
    long receiptNs;
    long knownWallOffsetMs;
  }

  private final List<Reading> readings = new ArrayList<>();

  /** Takes a sample. Returns whether its host is new, or its wall clock has stepped. */
  boolean addSample(MessageReader reader, long requestNs, long receiptNs) {
    long nodeId = reader.getLong();
    long bootId = reader.getLong();
    long monotonicMs = reader.getLong();
    long wallMs = reader.getLong();
    int index = 0;
    while (index < readings.size() && readings.get(index).nodeId != nodeId) {
      index++;
    }
    if (index == MAX_FOLLOWER_COUNT || requestNs > receiptNs) {
      return false;
    }
    boolean isNew = index == readings.size();
    if (isNew) {
      readings.add(new Reading());
    }
    Reading reading = readings.get(index);
    reading.nodeId = nodeId;
    reading.bootId = bootId;
    reading.monotonicMs = monotonicMs;
    reading.wallMs = wallMs;
    reading.requestNs = requestNs;
    reading.receiptNs = receiptNs;
    long stepMs = wallMs - monotonicMs - reading.knownWallOffsetMs;
    if (!isNew && Math.abs(stepMs) <= HostClocks.STEP_THRESHOLD_MS) {
      return false;
    }
    reading.knownWallOffsetMs = wallMs - monotonicMs;
    return true;
  }

  /** Adds each recent sample to {@code samples}, advanced to the local time {@code nowNs}. */
  void collectSamples(long nowNs, List<ClockSample> samples) {
    readings.removeIf(reading -> nowNs - reading.receiptNs > MAX_SAMPLE_AGE_NS);
    for (Reading reading : readings) {
      long ageMs = NANOSECONDS.toMillis(nowNs - reading.receiptNs);
      samples.add(
          new ClockSample(
              reading.nodeId,
              reading.bootId,
              reading.monotonicMs + ageMs,
              reading.wallMs + ageMs,
              NANOSECONDS.toMillis(reading.receiptNs - reading.requestNs)
                  + HostClocks.ROUNDING_MS));
    }
  }
}
