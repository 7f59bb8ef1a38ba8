package io.stategrid.internal.execution;

import io.stategrid.HotKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.collections.Long2LongCounterMap;

/**
 * Estimates the most updated routing keys by counting one request in 64. That bounds the counted
 * keys of a window by the update rate. The other requests cost a decrement and a branch. See
 * journal/decisions/operator-commands.md.
 */
final class HotKeySampler {
  static final long WINDOW_NS = 2_000_000_000;

  private static final int MEAN_SAMPLE_INTERVAL = 64;
  private static final int MAX_REPORTED_COUNT = 5;

  /** Fewer samples of a key in one window can be chance. */
  private static final int MIN_SAMPLE_COUNT = 4;

  /** A fixed interval would see only one key of a workload that cycles through its keys. */
  private final SplittableRandom intervals = new SplittableRandom(1);

  private Long2LongCounterMap current = new Long2LongCounterMap(0);
  private Long2LongCounterMap previous = new Long2LongCounterMap(0);
  private long windowIndex;
  private long reportedWindowIndex;
  private List<HotKey> reportedKeys = List.of();
  private int countdown = MEAN_SAMPLE_INTERVAL;

  void recordRequest(long routingKey, long nowNs) {
    if (--countdown == 0) {
      countdown = intervals.nextInt(1, 2 * MEAN_SAMPLE_INTERVAL);
      advanceWindow(nowNs);
      current.incrementAndGet(routingKey);
    }
  }

  /** Returns the hot keys of the last complete window, highest rate first. */
  List<HotKey> getHotKeys(long nowNs) {
    advanceWindow(nowNs);
    if (reportedWindowIndex != windowIndex) {
      reportedWindowIndex = windowIndex;
      reportedKeys = findHotKeys();
    }
    return reportedKeys;
  }

  private List<HotKey> findHotKeys() {
    List<HotKey> hotKeys = new ArrayList<>();
    previous.forEach((routingKey, sampleCount) -> {
      if (sampleCount >= MIN_SAMPLE_COUNT) {
        long rate = sampleCount * MEAN_SAMPLE_INTERVAL * 1_000_000_000 / WINDOW_NS;
        hotKeys.add(new HotKey(routingKey, rate));
      }
    });
    hotKeys.sort(Comparator.comparingLong(HotKey::updatesPerSecond).reversed());
    return List.copyOf(hotKeys.subList(0, Math.min(hotKeys.size(), MAX_REPORTED_COUNT)));
  }

  private void advanceWindow(long nowNs) {
    long index = nowNs / WINDOW_NS;
    for (long step = Math.min(index - windowIndex, 2); step > 0; step--) {
      Long2LongCounterMap oldest = previous;
      oldest.clear();
      previous = current;
      current = oldest;
    }
    windowIndex = index;
  }
}
