package io.stategrid;

import static io.stategrid.internal.config.SettingParser.createError;
import static java.util.Objects.requireNonNullElse;

import io.stategrid.internal.config.JvmOptions;
import io.stategrid.internal.config.Machine;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.config.TimingLimits;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one member. Immutable. An invalid value causes an {@link
 * IllegalArgumentException} that names it, from its setter or from {@link Builder#build}.
 */
public final class GridConfig {
  private final Map<String, Object> values;
  private final String hostName;
  private final List<Table<?>> tables;
  private final List<Processor<?, ?>> processors;
  private final List<Consumer<Grid>> joinHooks;

  private GridConfig(Builder builder) {
    JvmOptions.checkExports();
    values = new HashMap<>(builder.values);
    hostName = isHostNameSet() ? getValue(Setting.HOST_NAME) : Machine.readName();
    tables = List.copyOf(builder.tables.values());
    processors = List.copyOf(builder.processors.values());
    joinHooks = List.copyOf(builder.joinHooks);
    checkCombinations();
  }

  /** Returns a builder with the default settings. */
  public static Builder builder() {
    return new Builder();
  }

  /** Returns a builder with these settings, tables, processors and join hooks. */
  public Builder toBuilder() {
    Builder builder = new Builder();
    builder.values.putAll(values);
    tables.forEach(builder::addTable);
    processors.forEach(builder::addProcessor);
    joinHooks.forEach(builder::addJoinHook);
    return builder;
  }

  /** Returns a builder with these settings, except {@code copied_tables}, and no declaration. */
  public Builder toBuilderWithoutDeclarations() {
    Builder builder = new Builder();
    builder.values.putAll(values);
    return builder.setCopiedTables(null);
  }

  /** Returns the tables that this member uses, in the order of their registration. */
  public List<Table<?>> getTables() {
    return tables;
  }

  /** Returns the processors that this member executes, in the order of their registration. */
  public List<Processor<?, ?>> getProcessors() {
    return processors;
  }

  /** Returns the tasks of {@link Builder#addJoinHook}, in the order of their registration. */
  public List<Consumer<Grid>> getJoinHooks() {
    return joinHooks;
  }

  /** Returns the name that all members of the cluster share (default {@code stategrid}). */
  public String getClusterName() {
    return getValue(Setting.CLUSTER_NAME);
  }

  /**
   * Returns the id under which the cluster was created, or null. If it is set, the cluster is known
   * to exist, so neither this configuration nor a seed that runs with it creates another.
   */
  public @Nullable String getClusterId() {
    return findValue(values, Setting.CLUSTER_ID);
  }

  /** Returns the secret that authenticates members, or null to allow only loopback addresses. */
  public @Nullable String getClusterSecret() {
    return findValue(values, Setting.CLUSTER_SECRET);
  }

  /** Returns the failure domain of this process (default: the machine's name). */
  public String getHostName() {
    return hostName;
  }

  /**
   * Returns whether the host name was set. Members without one count as one host if they run on one
   * machine, even in containers with different names.
   */
  public boolean isHostNameSet() {
    return findValue(values, Setting.HOST_NAME) != null;
  }

  /** Returns the UDP address to bind (default 127.0.0.1:7400). */
  public InetSocketAddress getBindAddress() {
    return getValue(Setting.BIND_ADDRESS);
  }

  /**
   * Returns the address that other members send to (default: the bind address). Its {@linkplain
   * InetSocketAddress#getHostString host string} is the name or IP address as it was configured.
   */
  public InetSocketAddress getAdvertisedAddress() {
    return requireNonNullElse(findValue(values, Setting.ADVERTISED_ADDRESS), getBindAddress());
  }

  /**
   * Returns the members to contact when joining. One that was given as text with a host name is
   * {@linkplain InetSocketAddress#isUnresolved unresolved}: the member keeps looking the name up.
   */
  public List<InetSocketAddress> getSeeds() {
    return getValue(Setting.SEEDS);
  }

  /** Returns the directory for this process's identity, logs and snapshots (required). */
  public Path getDataDirectory() {
    return getValue(Setting.DATA_DIRECTORY);
  }

  /** Returns the directory for the host's ring files (default /dev/shm). */
  public Path getSharedMemoryDirectory() {
    return getValue(Setting.SHARED_MEMORY_DIRECTORY);
  }

  /** Returns the hosts that a new cluster waits for (default: required backups + 1). */
  public int getInitialHostCount() {
    return requireNonNullElse(
        findValue(values, Setting.INITIAL_HOST_COUNT), getRequiredBackups() + 1);
  }

  /** Returns the number of partitions, which is fixed at creation (default 60). */
  public int getPartitionCount() {
    return getValue(Setting.PARTITION_COUNT);
  }

  /** Returns how many backups must hold an update before its acknowledgement (default 1). */
  public int getRequiredBackups() {
    return getValue(Setting.REQUIRED_BACKUPS);
  }

  /** Returns whether this member may hold replicas (default true). */
  public boolean isOwnPartitions() {
    return getValue(Setting.OWN_PARTITIONS);
  }

  /** Returns the names of the tables that this member copies, or null for all (the default). */
  public @Nullable List<String> getCopiedTables() {
    return findValue(values, Setting.COPIED_TABLES);
  }

  /** Returns where this member keeps its copy (default: in the host's shared memory). */
  public LocalCopy getLocalCopy() {
    return getValue(Setting.LOCAL_COPY);
  }

  /** Returns whether this member may keep a second shared copy for its host (default true). */
  public boolean isStandbyCopy() {
    return getValue(Setting.STANDBY_COPY);
  }

  /** Returns how many processes of each host hold replicas (default 1). */
  public int getOwnersPerHost() {
    return getValue(Setting.OWNERS_PER_HOST);
  }

  /** Returns the time from an update's commit to its release, or null for adaptive. */
  public @Nullable Duration getReleaseDelay() {
    return findValue(values, Setting.RELEASE_DELAY);
  }

  /** Returns how far a local read may be behind the primary (default 1 ms). */
  public Duration getMaxStaleness() {
    return getValue(Setting.MAX_STALENESS);
  }

  /**
   * Returns how long before its release time a read may show a committed update (default 0). Two
   * processes differ by at most {@link #getMaxStaleness} plus this.
   */
  public Duration getMaxReadLead() {
    return getValue(Setting.MAX_READ_LEAD);
  }

  /** Returns the duration of a primary's lease, or null for adaptive. */
  public @Nullable Duration getLeaseDuration() {
    return findValue(values, Setting.LEASE_DURATION);
  }

  /** Returns the interval between change stream frames, or null for automatic. */
  public @Nullable Duration getTickInterval() {
    return findValue(values, Setting.TICK_INTERVAL);
  }

  /** Returns whether the grid's thread spins when idle, which needs a core (default false). */
  public boolean isBusySpin() {
    return getValue(Setting.BUSY_SPIN);
  }

  /**
   * Returns whether the grid's thread spins while it executes updates and is pinned to one core
   * (default false).
   */
  public boolean isPollWhenPinned() {
    return getValue(Setting.POLL_WHEN_PINNED);
  }

  /**
   * Returns whether the grid's thread spins briefly for the next step of an update, while no other
   * thread needs its core (default true).
   */
  public boolean isAdaptiveSpin() {
    return getValue(Setting.ADAPTIVE_SPIN);
  }

  /** Returns how change streams travel between hosts (default automatic). */
  public FanOut getFanOut() {
    return getValue(Setting.FAN_OUT);
  }

  /** Returns what a replica does before it acknowledges (default: sync its log). */
  public Durability getDurability() {
    return getValue(Setting.DURABILITY);
  }

  /** Returns how long an update is retried (default 10 s). */
  public Duration getUpdateTimeout() {
    return getValue(Setting.UPDATE_TIMEOUT);
  }

  /** Returns how long a forwarded read may take (default 1 s). */
  public Duration getReadTimeout() {
    return getValue(Setting.READ_TIMEOUT);
  }

  /** Returns how long a join waits without progress (default 120 s). */
  public Duration getJoinTimeout() {
    return getValue(Setting.JOIN_TIMEOUT);
  }

  /**
   * Returns how long {@link Grid#close} waits for each of: the updates in flight, the handover, and
   * the closing of the files (default 10 s).
   */
  public Duration getLeaveTimeout() {
    return getValue(Setting.LEAVE_TIMEOUT);
  }

  /**
   * Returns the limit of this member's rows in bytes, or null for the default: its share of half
   * the memory that the host's processes leave, and at most 48 GiB.
   */
  public @Nullable Long getMaxRowMemory() {
    return findValue(values, Setting.MAX_ROW_MEMORY);
  }

  /** Returns how many forwarded reads may be in flight (default 1024). */
  public int getMaxForwardedReads() {
    return getValue(Setting.MAX_FORWARDED_READS);
  }

  private void checkCombinations() {
    getValue(Setting.DATA_DIRECTORY);
    if (getClusterSecret() == null && !getBindAddress().getAddress().isLoopbackAddress()) {
      throw createError(
          "bind_address", getBindAddress(), "be a loopback address unless cluster_secret is set");
    }
    if (getAdvertisedAddress().getAddress().isAnyLocalAddress()) {
      throw createError(
          "bind_address",
          getBindAddress(),
          "name a specific host unless advertised_address is set");
    }
    if (getInitialHostCount() <= getRequiredBackups()) {
      throw createError(
          "initial_host_count",
          getInitialHostCount(),
          "exceed required_backups=" + getRequiredBackups());
    }
    for (String name : requireNonNullElse(getCopiedTables(), List.<String>of())) {
      if (tables.stream().noneMatch(table -> table.isCopied() && table.getName().equals(name))) {
        throw createError("copied_tables", name, "be a registered table that is not replicas-only");
      }
    }
    TimingLimits.checkLease(this);
  }

  private <T> T getValue(Setting<T> setting) {
    T value = findValue(values, setting);
    if (value == null) {
      throw new IllegalArgumentException(setting.name() + " must be set");
    }
    return value;
  }

  @SuppressWarnings("unchecked") // Builder.setValue stores only a T under the setting's name.
  private static <T> @Nullable T findValue(Map<String, Object> values, Setting<T> setting) {
    return (T) values.getOrDefault(setting.name(), setting.defaultValue());
  }

  /** Collects settings, which the getters of {@link GridConfig} describe. Not thread-safe. */
  public static final class Builder {
    private final Map<String, Object> values = new HashMap<>();
    private final Map<Integer, Table<?>> tables = new LinkedHashMap<>();
    private final Map<Integer, Processor<?, ?>> processors = new LinkedHashMap<>();
    private final Set<Consumer<Grid>> joinHooks = new LinkedHashSet<>();

    private Builder() {}

    /** Checks the combination of settings and returns the configuration. */
    public GridConfig build() {
      return new GridConfig(this);
    }

    /** Sets a value from its text form, such as {@code set("release_delay", "2ms")}. */
    public Builder set(String name, String text) {
      return setText(Setting.findByName(name), text);
    }

    /**
     * Declares a table, which some member must do before any call or processor uses it. Registering
     * the same object again has no effect.
     */
    public Builder addTable(Table<?> table) {
      for (Table<?> other : tables.values()) {
        // Bit 0 of an id tells copied from replicas-only, so ids with equal names differ in it
        // only.
        if (other != table && (other.getId() | 1) == (table.getId() | 1)) {
          throw createError("table", table, "differ in name and id from table=" + other);
        }
      }
      tables.put(table.getId(), table);
      return this;
    }

    /** Registers a processor. Registering the same object again has no effect. */
    public Builder addProcessor(Processor<?, ?> processor) {
      Processor<?, ?> other = processors.putIfAbsent(processor.getId(), processor);
      if (other != null && other != processor) {
        throw createError(
            "processor",
            processor,
            "differ in name or version, and in id, from processor=" + other);
      }
      return this;
    }

    /**
     * Adds a task that {@link Grid#join} runs last, such as a migration of stored rows. If it
     * throws, the member stops and the join fails. Adding the same object again has no effect.
     */
    public Builder addJoinHook(Consumer<Grid> hook) {
      joinHooks.add(hook);
      return this;
    }

    /** Adds a seed of the form {@code host:port}. A host name need not resolve yet. */
    public Builder addSeed(String address) {
      return addSeed(SettingParser.parseSeed(Setting.SEEDS.name(), address));
    }

    public Builder addSeed(InetSocketAddress address) {
      List<InetSocketAddress> seeds =
          new ArrayList<>(requireNonNullElse(findValue(values, Setting.SEEDS), List.of()));
      seeds.add(address);
      return setSeeds(seeds);
    }

    /** Sets a bind address of the form {@code host:port}. */
    public Builder setBindAddress(String address) {
      return setText(Setting.BIND_ADDRESS, address);
    }

    public Builder setClusterName(String clusterName) {
      return setValue(Setting.CLUSTER_NAME, clusterName);
    }

    public Builder setClusterId(@Nullable String clusterId) {
      return setValue(Setting.CLUSTER_ID, clusterId);
    }

    /** Ignores leading and trailing white space, as the commands do. */
    public Builder setClusterSecret(@Nullable String clusterSecret) {
      return clusterSecret == null
          ? setValue(Setting.CLUSTER_SECRET, null)
          : setText(Setting.CLUSTER_SECRET, clusterSecret);
    }

    public Builder setHostName(String hostName) {
      return setValue(Setting.HOST_NAME, hostName);
    }

    public Builder setBindAddress(InetSocketAddress bindAddress) {
      return setValue(Setting.BIND_ADDRESS, bindAddress);
    }

    public Builder setAdvertisedAddress(InetSocketAddress advertisedAddress) {
      return setValue(Setting.ADVERTISED_ADDRESS, advertisedAddress);
    }

    public Builder setSeeds(List<InetSocketAddress> seeds) {
      return setValue(Setting.SEEDS, List.copyOf(seeds));
    }

    public Builder setDataDirectory(Path dataDirectory) {
      return setValue(Setting.DATA_DIRECTORY, dataDirectory);
    }

    public Builder setSharedMemoryDirectory(Path sharedMemoryDirectory) {
      return setValue(Setting.SHARED_MEMORY_DIRECTORY, sharedMemoryDirectory);
    }

    public Builder setInitialHostCount(int initialHostCount) {
      return setValue(Setting.INITIAL_HOST_COUNT, initialHostCount);
    }

    public Builder setPartitionCount(int partitionCount) {
      return setValue(Setting.PARTITION_COUNT, partitionCount);
    }

    public Builder setRequiredBackups(int requiredBackups) {
      return setValue(Setting.REQUIRED_BACKUPS, requiredBackups);
    }

    public Builder setOwnPartitions(boolean ownPartitions) {
      return setValue(Setting.OWN_PARTITIONS, ownPartitions);
    }

    public Builder setCopiedTables(@Nullable List<String> tableNames) {
      return setValue(Setting.COPIED_TABLES, tableNames == null ? null : List.copyOf(tableNames));
    }

    public Builder setLocalCopy(LocalCopy localCopy) {
      return setValue(Setting.LOCAL_COPY, localCopy);
    }

    public Builder setStandbyCopy(boolean standbyCopy) {
      return setValue(Setting.STANDBY_COPY, standbyCopy);
    }

    public Builder setOwnersPerHost(int ownersPerHost) {
      return setValue(Setting.OWNERS_PER_HOST, ownersPerHost);
    }

    public Builder setReleaseDelay(@Nullable Duration releaseDelay) {
      return setValue(Setting.RELEASE_DELAY, releaseDelay);
    }

    public Builder setMaxStaleness(Duration maxStaleness) {
      return setValue(Setting.MAX_STALENESS, maxStaleness);
    }

    public Builder setMaxReadLead(Duration maxReadLead) {
      return setValue(Setting.MAX_READ_LEAD, maxReadLead);
    }

    public Builder setLeaseDuration(@Nullable Duration leaseDuration) {
      return setValue(Setting.LEASE_DURATION, leaseDuration);
    }

    public Builder setTickInterval(@Nullable Duration tickInterval) {
      return setValue(Setting.TICK_INTERVAL, tickInterval);
    }

    public Builder setAdaptiveSpin(boolean adaptiveSpin) {
      return setValue(Setting.ADAPTIVE_SPIN, adaptiveSpin);
    }

    public Builder setBusySpin(boolean busySpin) {
      return setValue(Setting.BUSY_SPIN, busySpin);
    }

    public Builder setPollWhenPinned(boolean pollWhenPinned) {
      return setValue(Setting.POLL_WHEN_PINNED, pollWhenPinned);
    }

    public Builder setFanOut(FanOut fanOut) {
      return setValue(Setting.FAN_OUT, fanOut);
    }

    public Builder setDurability(Durability durability) {
      return setValue(Setting.DURABILITY, durability);
    }

    public Builder setUpdateTimeout(Duration updateTimeout) {
      return setValue(Setting.UPDATE_TIMEOUT, updateTimeout);
    }

    public Builder setReadTimeout(Duration readTimeout) {
      return setValue(Setting.READ_TIMEOUT, readTimeout);
    }

    public Builder setJoinTimeout(Duration joinTimeout) {
      return setValue(Setting.JOIN_TIMEOUT, joinTimeout);
    }

    public Builder setLeaveTimeout(Duration leaveTimeout) {
      return setValue(Setting.LEAVE_TIMEOUT, leaveTimeout);
    }

    public Builder setMaxRowMemory(long byteCount) {
      return setValue(Setting.MAX_ROW_MEMORY, byteCount);
    }

    public Builder setMaxForwardedReads(int maxForwardedReads) {
      return setValue(Setting.MAX_FORWARDED_READS, maxForwardedReads);
    }

    private <T> Builder setText(Setting<T> setting, String text) {
      return setValue(setting, setting.parser().apply(setting.name(), text));
    }

    private <T> Builder setValue(Setting<T> setting, @Nullable T value) {
      if (value == null) {
        values.remove(setting.name());
      } else {
        setting.validator().accept(setting.name(), value);
        values.put(setting.name(), value);
      }
      return this;
    }
  }
}
