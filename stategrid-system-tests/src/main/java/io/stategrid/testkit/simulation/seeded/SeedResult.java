package io.stategrid.testkit.simulation.seeded;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seeded simulation.
 *
 * @param failure the first violation or exception, or null if the run passed
 * @param trafficHash covers the time and bytes of every packet; a replay has the same value
 * @param counters the sums of the members', the oracle's and the fault generator's counters
 */
public record SeedResult(
    long seed, @Nullable Throwable failure, long trafficHash, SortedMap<String, Long> counters) {}
