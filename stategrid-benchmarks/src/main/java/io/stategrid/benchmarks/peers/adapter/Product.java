package io.stategrid.benchmarks.peers.adapter;

import java.util.ArrayList;
import java.util.List;

/** The compared products, each with the tuning that gave it the highest update rate. */
public enum Product {
  STATEGRID("StateGrid"),
  HAZELCAST(
      "Hazelcast",
      "-Dhazelcast.operation.thread.count=2",
      "-Dhazelcast.io.thread.count=1",
      "-Dhazelcast.operation.response.thread.count=0"),
  COHERENCE(
      "Coherence",
      "-Dcoherence.distributed.threads.min=0",
      "-Dcoherence.distributed.threads.max=0"),
  IGNITE("Ignite");

  private static final String PEER_OPENED_PACKAGES =
      """
      java.base/java.lang java.base/java.lang.invoke java.base/java.io java.base/java.nio
      java.base/java.util java.base/java.util.concurrent java.base/java.util.concurrent.atomic
      java.base/java.util.concurrent.locks java.base/java.math java.base/java.time
      java.base/sun.nio.ch java.base/jdk.internal.access java.base/jdk.internal.misc
      java.base/sun.util.calendar java.management/sun.management
      java.management/com.sun.jmx.mbeanserver jdk.management/com.sun.management.internal\
      """;

  private final String displayName;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> tuningOptions;

  Product(String displayName, String... tuningOptions) {
    this.displayName = displayName;
    this.tuningOptions = List.of(tuningOptions);
  }

  public String getDisplayName() {
    return displayName;
  }

  /**
   * Returns the options of a member JVM. StateGrid's heap is small because its rows are not in it.
   */
  public List<String> getJvmOptions() {
    List<String> options = new ArrayList<>(tuningOptions);
    options.addAll(
        List.of(
            "-XX:+AlwaysPreTouch",
            "-XX:+UseTransparentHugePages",
            "-XX:+UseParallelGC",
            "-XX:MaxTenuringThreshold=1",
            "-XX:ActiveProcessorCount=4",
            "-Djava.net.preferIPv4Stack=true",
            "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
            "--enable-native-access=ALL-UNNAMED"));
    if (this == STATEGRID) {
      options.addAll(List.of("-Xms768m", "-Xmx768m", "-Xmn256m"));
    } else {
      options.addAll(List.of("-Xms4g", "-Xmx4g", "-Xmn1g", "--add-modules=java.se"));
      options.add("--add-exports=java.base/jdk.internal.ref=ALL-UNNAMED");
      for (String name : PEER_OPENED_PACKAGES.split("\\s+", -1)) {
        options.add("--add-opens=" + name + "=ALL-UNNAMED");
      }
    }
    return options;
  }

  /** Starts a member in this JVM. */
  public GridAdapter startMember(MemberSpec spec) {
    return switch (this) {
      case STATEGRID -> new StateGridAdapter(spec);
      case HAZELCAST -> new HazelcastAdapter(spec);
      case COHERENCE -> new CoherenceAdapter(spec);
      case IGNITE -> new IgniteAdapter(spec);
    };
  }
}
