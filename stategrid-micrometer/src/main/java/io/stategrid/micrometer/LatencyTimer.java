package io.stategrid.micrometer;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a timer from one of a member's histograms, so that the agent never calls Micrometer. The
 * buckets are exact; the sum and the maximum take each sample at five sixths of its bucket's bound.
 */
final class LatencyTimer {
  private final MeterRegistry registry;
  private final String name;
  private @Nullable Timer timer;
  private Map<Long, Long> recordedCounts = Map.of();

  LatencyTimer(MeterRegistry registry, String name) {
    this.registry = registry;
    this.name = name;
  }

  /** Records what was added since the last call. The first call registers the empty timer. */
  void recordNewCounts(Map<Long, Long> countsByBoundUs) {
    Timer current = timer;
    if (current == null) {
      timer = registerTimer(countsByBoundUs.keySet());
    } else {
      countsByBoundUs.forEach((boundUs, count) -> {
        for (long i = recordedCounts.getOrDefault(boundUs, 0L); i < count; i++) {
          current.record(boundUs * 5 / 6, TimeUnit.MICROSECONDS);
        }
      });
    }
    recordedCounts = countsByBoundUs;
  }

  void removeMeter() {
    if (timer != null) {
      registry.remove(timer);
    }
    timer = null;
  }

  private Timer registerTimer(Collection<Long> boundsUs) {
    return Timer.builder("stategrid." + name)
        .description(MeterDescriptions.getDescription(name))
        .serviceLevelObjectives(
            boundsUs.stream()
                .map(boundUs -> Duration.ofNanos(boundUs * 1000))
                .toArray(Duration[]::new))
        .register(registry);
  }
}
