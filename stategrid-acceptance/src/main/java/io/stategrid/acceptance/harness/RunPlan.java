package io.stategrid.acceptance.harness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * What a run does. Process {@code i} is on host {@code i % hostCount}.
 *
 * @param extraProcessCount hosts with a second process; of two, the last has no local copy, and
 *     with an odd seed no replica
 * @param callInterval the mean time between two steps of an application thread
 * @param compilerLevel of the JIT: 4, or 1 for a short run on few cores without a cluster secret
 * @param settings of every member, as {@code name=value}
 */
public record RunPlan(
    long seed,
    int hostCount,
    int extraProcessCount,
    Duration callInterval,
    int compilerLevel,
    List<String> settings,
    List<Fault> faults) {

  /** Draws the cluster's shape, its settings and {@code faultCount} faults from {@code seed}. */
  public static RunPlan drawPlan(long seed, int faultCount) {
    RandomGenerator random = new SplittableRandom(seed);
    List<String> settings = new ArrayList<>();
    settings.add(chooseSetting(random, "partition_count", "3", "7", "16", "60"));
    settings.add(chooseSetting(random, "durability", "process_crash", "process_crash", "fsync"));
    settings.add(chooseSetting(random, "release_delay", "adaptive", "adaptive", "0ms", "3ms"));
    settings.add(chooseSetting(random, "fan_out", "direct", "two_hop"));
    settings.add(chooseSetting(random, "owners_per_host", "1", "1", "2"));
    settings.add(chooseSetting(random, "update_timeout", "300ms", "2s", "10s"));
    if (random.nextBoolean()) {
      settings.add("cluster_secret=acceptance-test-on-loopback");
    }
    int hostCount = random.nextInt(3, 6);
    settings.add(chooseSetting(random, "required_backups", "1", "1", "1", "2"));
    settings.add(chooseSetting(random, "tick_interval", "automatic", "automatic", "5ms"));
    settings.add(chooseSetting(random, "lease_duration", "adaptive", "adaptive", "200ms"));
    List<Fault> faults = new ArrayList<>();
    while (faults.size() < faultCount) {
      List<Fault> round = new ArrayList<>(List.of(Fault.values()));
      Collections.shuffle(round, new Random(random.nextLong()));
      faults.addAll(round);
    }
    return new RunPlan(
        seed, hostCount, 2, Duration.ofMillis(6), 4, settings, faults.subList(0, faultCount));
  }

  int getProcessCount() {
    return hostCount + extraProcessCount;
  }

  int getHostIndex(int processIndex) {
    return processIndex % hostCount;
  }

  List<String> getSettings(int processIndex) {
    List<String> all = new ArrayList<>(settings);
    all.add("host_name=host-" + getHostIndex(processIndex));
    all.add("join_timeout=80s"); // Its error, with the cause, precedes the harness's timeout.
    all.add("initial_host_count=" + hostCount);
    if (processIndex == hostCount + 1) {
      all.add("copied_tables=");
      all.add("own_partitions=" + (seed % 2 == 0));
    }
    return all;
  }

  private static String chooseSetting(RandomGenerator random, String name, String... values) {
    return name + "=" + values[random.nextInt(values.length)];
  }
}
