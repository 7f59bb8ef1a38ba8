package io.stategrid;

import static io.stategrid.internal.config.SettingParser.createError;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.schema.Identifiers;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * One setting of a {@link GridConfig}: its name in files and messages, its default, its text form
 * and its valid values.
 *
 * @param name the snake_case name
 * @param defaultValue null if the setting is required, adaptive, or derived from other settings
 * @param parser converts (name, text) to a value; to null for the default
 * @param validator throws for an invalid (name, value)
 */
record Setting<T>(
    String name,
    @Nullable T defaultValue,
    BiFunction<String, String, @Nullable T> parser,
    BiConsumer<String, T> validator) {
  private static final int MIN_SECRET_LENGTH = 16;
  private static final int MAX_HOST_NAME_LENGTH = 255;

  static final Setting<String> CLUSTER_NAME =
      defineText("cluster_name", "stategrid", Identifiers::checkName);
  static final Setting<String> CLUSTER_ID = defineText("cluster_id", null, Setting::checkClusterId);
  static final Setting<String> CLUSTER_SECRET =
      defineText("cluster_secret", null, Setting::checkSecret);
  static final Setting<String> HOST_NAME = defineText("host_name", null, Setting::checkHostName);
  static final Setting<InetSocketAddress> BIND_ADDRESS =
      new Setting<>(
          "bind_address",
          new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 7400),
          SettingParser::parseAddress,
          Setting::checkResolved);
  static final Setting<InetSocketAddress> ADVERTISED_ADDRESS =
      new Setting<>(
          "advertised_address", null, SettingParser::parseAddress, Setting::checkDestination);
  static final Setting<List<InetSocketAddress>> SEEDS =
      new Setting<>(
          "seeds",
          List.of(),
          SettingParser::parseSeeds,
          (name, seeds) -> seeds.forEach(seed -> checkSeed(name, seed)));
  static final Setting<Path> DATA_DIRECTORY = defineDirectory("data_directory", null);
  static final Setting<Path> SHARED_MEMORY_DIRECTORY =
      defineDirectory("shared_memory_directory", Path.of("/dev/shm"));
  static final Setting<Integer> INITIAL_HOST_COUNT = defineInt("initial_host_count", null, 1, 1024);
  static final Setting<Integer> PARTITION_COUNT =
      defineInt("partition_count", 60, 1, Capacities.MAX_PARTITION_COUNT);
  static final Setting<Integer> REQUIRED_BACKUPS = defineInt("required_backups", 1, 0, 6);
  static final Setting<Boolean> OWN_PARTITIONS = defineBoolean("own_partitions", true);
  static final Setting<List<String>> COPIED_TABLES =
      new Setting<>(
          "copied_tables",
          null,
          (_, text) -> text.strip().equals("*") ? null : SettingParser.parseList(text),
          (name, tables) -> tables.forEach(table -> Identifiers.checkName(name, table)));
  static final Setting<LocalCopy> LOCAL_COPY = defineEnum("local_copy", LocalCopy.SHARED);
  static final Setting<Boolean> STANDBY_COPY = defineBoolean("standby_copy", true);
  static final Setting<Integer> OWNERS_PER_HOST = defineInt("owners_per_host", 1, 1, 64);
  static final Setting<Duration> RELEASE_DELAY =
      defineDuration("release_delay", null, "0", "100ms");
  static final Setting<Duration> MAX_STALENESS =
      defineDuration("max_staleness", "1ms", "1us", "60s");

  /**
   * Keeps the reads of recently changed rows local if the clock bounds are wider than {@code
   * max_staleness}: 99% instead of 89% at a one-way delay of 3 ms. It is 0 by default, because two
   * processes may differ by that much more. Set it to the value in the member's warning, which
   * appears on a network whose round trip exceeds {@code max_staleness}. See
   * journal/decisions/freshness-proof.md.
   */
  static final Setting<Duration> MAX_READ_LEAD = defineDuration("max_read_lead", "0", "0", "1s");

  static final Setting<Duration> LEASE_DURATION =
      defineDuration("lease_duration", null, "1ms", "1s");
  static final Setting<Duration> TICK_INTERVAL =
      defineDuration("tick_interval", null, "100us", "20ms");
  static final Setting<Boolean> ADAPTIVE_SPIN = defineBoolean("adaptive_spin", true);
  static final Setting<Boolean> BUSY_SPIN = defineBoolean("busy_spin", false);
  static final Setting<Boolean> POLL_WHEN_PINNED = defineBoolean("poll_when_pinned", false);
  static final Setting<FanOut> FAN_OUT = defineEnum("fan_out", FanOut.AUTOMATIC);
  static final Setting<Durability> DURABILITY = defineEnum("durability", Durability.FSYNC);
  static final Setting<Duration> UPDATE_TIMEOUT = defineTimeout("update_timeout", "10s");
  static final Setting<Duration> READ_TIMEOUT = defineTimeout("read_timeout", "1s");
  static final Setting<Duration> JOIN_TIMEOUT = defineTimeout("join_timeout", "120s");
  static final Setting<Duration> LEAVE_TIMEOUT = defineTimeout("leave_timeout", "10s");
  static final Setting<Integer> MAX_FORWARDED_READS =
      defineInt("max_forwarded_reads", 1024, 0, 1 << 20);
  static final Setting<Long> MAX_ROW_MEMORY =
      new Setting<>(
          "max_row_memory",
          null,
          (name, text) -> isAdaptive(text) ? null : SettingParser.parseByteCount(name, text),
          Setting::checkRowMemory);

  static final List<Setting<?>> ALL =
      List.of(
          CLUSTER_NAME,
          CLUSTER_ID,
          CLUSTER_SECRET,
          HOST_NAME,
          BIND_ADDRESS,
          ADVERTISED_ADDRESS,
          SEEDS,
          DATA_DIRECTORY,
          SHARED_MEMORY_DIRECTORY,
          INITIAL_HOST_COUNT,
          PARTITION_COUNT,
          REQUIRED_BACKUPS,
          OWN_PARTITIONS,
          COPIED_TABLES,
          LOCAL_COPY,
          STANDBY_COPY,
          OWNERS_PER_HOST,
          RELEASE_DELAY,
          MAX_STALENESS,
          MAX_READ_LEAD,
          LEASE_DURATION,
          TICK_INTERVAL,
          ADAPTIVE_SPIN,
          BUSY_SPIN,
          POLL_WHEN_PINNED,
          FAN_OUT,
          DURABILITY,
          UPDATE_TIMEOUT,
          READ_TIMEOUT,
          JOIN_TIMEOUT,
          LEAVE_TIMEOUT,
          MAX_ROW_MEMORY,
          MAX_FORWARDED_READS);

  /** Finds a setting by its name in snake_case, kebab-case or camelCase. */
  static Setting<?> findByName(String name) {
    String compactName = name.strip().replaceAll("[_-]", "");
    for (Setting<?> setting : ALL) {
      if (setting.name.replace("_", "").equalsIgnoreCase(compactName)) {
        return setting;
      }
    }
    if (compactName.equalsIgnoreCase("createcluster")) {
      throw new IllegalArgumentException(
          "create_cluster is no longer a setting: remove it. An existing cluster needs nothing in"
              + " its place; a new one is created once, by 'stategrid init' or"
              + " GridAdmin.createCluster");
    }
    throw createError("setting", name, "be one of " + ALL.stream().map(Setting::name).toList());
  }

  private static Setting<String> defineText(
      String name, @Nullable String defaultValue, BiConsumer<String, String> validator) {
    return new Setting<>(name, defaultValue, (_, text) -> text.strip(), validator);
  }

  private static Setting<Boolean> defineBoolean(String name, boolean defaultValue) {
    return new Setting<>(name, defaultValue, SettingParser::parseBoolean, (_, _) -> {});
  }

  private static <E extends Enum<E>> Setting<E> defineEnum(String name, E defaultValue) {
    Class<E> type = defaultValue.getDeclaringClass();
    return new Setting<>(
        name, defaultValue, (_, text) -> SettingParser.parseEnum(name, text, type), (_, _) -> {});
  }

  private static Setting<Path> defineDirectory(String name, @Nullable Path defaultValue) {
    return new Setting<>(
        name,
        defaultValue,
        (_, text) -> Path.of(text.strip()),
        (_, path) -> {
          if (path.toString().isEmpty()) {
            throw createError(name, path, "not be empty");
          }
        });
  }

  private static Setting<Integer> defineInt(
      String name, @Nullable Integer defaultValue, int min, int max) {
    return new Setting<>(
        name,
        defaultValue,
        SettingParser::parseInt,
        (_, value) -> {
          if (value < min || value > max) {
            throw createError(name, value, "be between " + min + " and " + max);
          }
        });
  }

  private static Setting<Duration> defineTimeout(String name, String defaultText) {
    return defineDuration(name, defaultText, "1ms", "24h");
  }

  /** Without {@code defaultText}, the setting is adaptive by default. */
  private static Setting<Duration> defineDuration(
      String name, @Nullable String defaultText, String minText, String maxText) {
    Duration min = SettingParser.parseDuration(name, minText);
    Duration max = SettingParser.parseDuration(name, maxText);
    return new Setting<>(
        name,
        defaultText == null ? null : SettingParser.parseDuration(name, defaultText),
        (_, text) ->
            defaultText == null && isAdaptive(text)
                ? null
                : SettingParser.parseDuration(name, text),
        (_, value) -> {
          if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
            throw createError(name, value, "be between " + minText + " and " + maxText);
          }
        });
  }

  private static boolean isAdaptive(String text) {
    return List.of("adaptive", "automatic", "auto").contains(text.strip().toLowerCase(Locale.ROOT));
  }

  private static void checkClusterId(String name, String clusterId) {
    if (!clusterId.matches("\\p{XDigit}{1,16}")) {
      throw createError(
          name, clusterId, "be the hexadecimal clusterId that 'stategrid init' printed");
    }
  }

  private static void checkSecret(String name, String secret) {
    if (secret.length() < MIN_SECRET_LENGTH) {
      throw createError(name + " length", secret.length(), "be at least " + MIN_SECRET_LENGTH);
    }
    // Under LC_ALL=C, every non-ASCII byte of a variable becomes this, so all such secrets are
    // equal.
    if (secret.indexOf('\uFFFD') >= 0) {
      throw new IllegalArgumentException(
          name
              + " has characters that could not be decoded; use an ASCII secret or a UTF-8 locale");
    }
  }

  private static void checkRowMemory(String name, long byteCount) {
    if (byteCount < 1 << 20 || byteCount > 48L << 30) {
      throw createError(
          name, SettingParser.formatByteCount(byteCount), "be between 1MiB and 48GiB");
    }
  }

  private static void checkHostName(String name, String hostName) {
    if (!hostName.matches("\\p{Graph}{1," + MAX_HOST_NAME_LENGTH + "}")) {
      throw createError(
          name, hostName, "have 1 to " + MAX_HOST_NAME_LENGTH + " visible ASCII characters");
    }
  }

  private static void checkResolved(String name, InetSocketAddress address) {
    if (address.isUnresolved()) {
      throw createError(name, address, "be a resolved address");
    }
  }

  private static void checkDestination(String name, InetSocketAddress address) {
    checkResolved(name, address);
    checkSeed(name, address);
  }

  private static void checkSeed(String name, InetSocketAddress address) {
    if (address.getPort() == 0
        || (!address.isUnresolved() && address.getAddress().isAnyLocalAddress())) {
      throw createError(name, address, "have a specific host and port");
    }
  }
}
