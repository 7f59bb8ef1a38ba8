package io.stategrid.scenario.definition;

import io.stategrid.GridConfig;
import io.stategrid.cli.operator.SettingOptions;
import io.stategrid.scenario.definition.Fault.Action;
import io.stategrid.scenario.definition.Phase.Burst;
import io.stategrid.scenario.definition.Phase.HotKey;
import io.stategrid.scenario.definition.Phase.ReadMix;
import io.stategrid.scenario.definition.Phase.UpdateMix;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.YamlUnicodeReader;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Reads and validates scenario files. docs/internals/scenarios.md describes the format. */
public final class ScenarioParser {
  private static final int MAX_HOSTS = 1000;
  private static final int MAX_PROCESSES_PER_HOST = 64;
  private static final int MAX_READ_BATCH = 256;
  private static final int MAX_BOOKS = 10_000_000;
  private static final int MAX_POSITIONS = 1_000_000_000;
  private static final int MAX_PADDING_BYTES = 16_000;
  private static final int MAX_REPEAT_TIMES = 100_000;
  private static final int MAX_HISTORY_SAMPLING = 65_536;
  private static final int MAX_ALLOCATION_MIB = 65_536;
  private static final long MAX_RATE = 10_000_000_000L;
  private static final long MAX_PACING_NS = 1_000_000_000L;
  private static final long MAX_MEGABITS = 1_000_000;
  private static final long MAX_UTILIZATION = 100;
  private static final double MIN_UTILIZATION = 0.001;
  private static final double DEFAULT_UTILIZATION = 0.5;
  private static final long DEFAULT_ORDER_LIFETIME_NS = 200_000_000;
  private static final long MAX_SKEW = 10;
  private static final long MAX_MIX_WEIGHT = 1_000_000;
  private static final double ROUNDING_TOLERANCE = 1 + 1e-9;

  private ScenarioParser() {}

  /** Returns the text of a UTF-8 or UTF-16 file, without a byte order mark. */
  public static String readText(Path file) {
    try (Reader reader = new YamlUnicodeReader(Files.newInputStream(file))) {
      return reader.readAllAsString();
    } catch (NoSuchFileException e) {
      throw new ScenarioException("scenario file " + file + " does not exist", e);
    } catch (CharacterCodingException e) {
      throw new ScenarioException("scenario file " + file + " must be encoded in UTF-8", e);
    } catch (IOException e) {
      throw new ScenarioException("cannot read scenario file " + file + ": " + e.getMessage(), e);
    }
  }

  /** Parses YAML text, or throws a {@link ScenarioException} that names the cause. */
  public static Scenario parseText(String text) {
    YAMLMapper mapper =
        YAMLMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();
    try {
      return parseScenario(Fields.ofRoot(mapper.readTree(text)));
    } catch (JacksonException e) {
      throw new ScenarioException(
          "not valid YAML: "
              + SettingOptions.describeYamlError(
                  e, text.toLowerCase(Locale.ROOT).contains("secret")));
    }
  }

  /** Returns the spelling of an enum constant in scenario files and reports. */
  public static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static Scenario parseScenario(Fields fields) {
    fields
        .allowOnly(
            "name",
            "seed",
            "topology",
            "grid",
            "pacing",
            "data",
            "phases",
            "faults",
            "history_sampling")
        .require("topology", "data", "phases");
    Topology topology = parseTopology(fields.getMapping("topology"));
    DataSpec data = parseData(fields.getMapping("data"));
    List<Phase> phases =
        fields.getMappings("phases").stream().map(phase -> parsePhase(phase, data)).toList();
    if (phases.isEmpty()) {
      throw fields.createError("phases", "a list of at least one phase");
    }
    long pacingNs = fields.getDurationNs("pacing");
    if (pacingNs > MAX_PACING_NS) {
      throw fields.createError("pacing", "at most 1s");
    }
    return new Scenario(
        fields.getText("name", "unnamed"),
        fields.getLong("seed", 1),
        topology,
        parseGridSettings(fields.getMapping("grid")),
        pacingNs,
        data,
        phases,
        fields.getMappings("faults").stream().map(ScenarioParser::parseFault).toList(),
        fields.getInt("history_sampling", 1, 1, MAX_HISTORY_SAMPLING));
  }

  private static Map<String, String> parseGridSettings(Fields fields) {
    Map<String, String> settings = fields.getAllTexts();
    try {
      settings.keySet().forEach(SettingOptions::refuseSecret);
      settings.forEach(GridConfig.builder()::set);
    } catch (IllegalArgumentException e) {
      throw new ScenarioException("grid: " + e.getMessage(), e);
    }
    return settings;
  }

  private static Topology parseTopology(Fields fields) {
    fields.allowOnly("hosts", "processes_per_host", "backups").require("hosts");
    int requiredBackups = fields.getInt("backups", 1, 0, MAX_HOSTS);
    int hostCount = fields.getInt("hosts", 0, 0, MAX_HOSTS);
    int minHostCount = Math.max(3, requiredBackups + 1);
    if (hostCount < minHostCount) {
      throw fields.createError(
          "hosts",
          "at least %d, which is max(3, backups + 1) with backups=%d"
              .formatted(minHostCount, requiredBackups));
    }
    return new Topology(
        hostCount,
        fields.getInt("processes_per_host", 1, 1, MAX_PROCESSES_PER_HOST),
        requiredBackups);
  }

  private static DataSpec parseData(Fields fields) {

    fields
        .allowOnly(
            "books",
            "instruments",
            "positions",
            "book_size_skew",
            "padding_bytes",
            "limit_utilization")
        .require("books", "instruments", "positions");
    int bookCount = fields.getInt("books", 0, 1, MAX_BOOKS);
    int instrumentCount = fields.getInt("instruments", 0, 1, MAX_POSITIONS);
    int positionCount = fields.getInt("positions", 0, 1, MAX_POSITIONS);
    long pairCount = (long) bookCount * instrumentCount;
    if (positionCount > pairCount) {
      throw fields.createError("positions", "at most books * instruments = " + pairCount);
    }
    double utilization =
        fields.hasField("limit_utilization")
            ? fields.getNumber("limit_utilization", MAX_UTILIZATION)
            : DEFAULT_UTILIZATION;
    if (utilization < MIN_UTILIZATION) {
      throw fields.createError("limit_utilization", "at least " + MIN_UTILIZATION);
    }
    return new DataSpec(
        bookCount,
        instrumentCount,
        positionCount,
        fields.getNumber("book_size_skew", MAX_SKEW),
        fields.getInt("padding_bytes", 0, 0, MAX_PADDING_BYTES),
        utilization);
  }

  private static Phase parsePhase(Fields fields, DataSpec data) {

    fields
        .allowOnly(
            "duration",
            "warmup",
            "updates_per_second",
            "reads_per_second",
            "update_mix",
            "read_mix",
            "update_skew",
            "read_skew",
            "process_skew",
            "rotate_keys_every",
            "hot_keys",
            "burst",
            "mark_fanout",
            "read_after_write",
            "duplicate_fills",
            "mark_timeout",
            "allocation",
            "read_batch",
            "row_handles",
            "orders",
            "blocking_updates")
        .require("duration");
    double updatesPerSecond = fields.getNumber("updates_per_second", MAX_RATE);
    double[] updateShares = parseMix(fields, "update_mix", "mark", "fill", "reserve");
    double[] readShares = parseMix(fields, "read_mix", "position", "limit", "book_snapshot");
    return new Phase(
        fields.getPositiveDurationNs("duration"),
        fields.getBoolean("warmup"),
        updatesPerSecond,
        fields.getNumber("reads_per_second", MAX_RATE),
        new UpdateMix(updateShares[0], updateShares[1], updateShares[2]),
        new ReadMix(readShares[0], readShares[1], readShares[2]),
        fields.getNumber("update_skew", MAX_SKEW),
        fields.getNumber("read_skew", MAX_SKEW),
        fields.getNumber("process_skew", MAX_SKEW),
        fields.getPositiveDurationNs("rotate_keys_every"),
        parseHotKeys(fields, updatesPerSecond, data),
        parseBurst(fields),
        Math.max(1, fields.getInt("mark_fanout", 1, 0, MAX_BOOKS)),
        fields.getNumber("read_after_write", 1),
        fields.getNumber("duplicate_fills", 1),
        fields.getPositiveDurationNs("mark_timeout"),
        parseAllocation(fields),
        fields.getBoolean("blocking_updates"),
        fields.getInt("read_batch", 1, 1, MAX_READ_BATCH),
        fields.getBoolean("row_handles"),
        parseOrders(fields));
  }

  private static Phase.Orders parseOrders(Fields phase) {
    Fields fields =
        phase
            .getMapping("orders")
            .allowOnly("per_second", "gateways_per_book", "fill_share", "lifetime");
    if (phase.hasField("orders")) {
      fields.require("per_second");
    }
    return new Phase.Orders(
        fields.getNumber("per_second", MAX_RATE),
        fields.getInt("gateways_per_book", 1, 1, MAX_HOSTS * MAX_PROCESSES_PER_HOST),
        fields.getNumber("fill_share", 1),
        fields.hasField("lifetime") ? fields.getDurationNs("lifetime") : DEFAULT_ORDER_LIFETIME_NS);
  }

  private static Phase.@Nullable Allocation parseAllocation(Fields phase) {
    if (!phase.hasField("allocation")) {
      return null;
    }
    Fields fields =
        phase
            .getMapping("allocation")
            .allowOnly("mib_per_second", "retained_mib")
            .require("mib_per_second");
    return new Phase.Allocation(
        fields.getInt("mib_per_second", 0, 1, MAX_ALLOCATION_MIB),
        fields.getInt("retained_mib", 0, 0, MAX_ALLOCATION_MIB));
  }

  /** Returns three weights, scaled to sum to 1. */
  private static double[] parseMix(Fields phase, String name, String... operationNames) {
    Fields mix = phase.getMapping(name).allowOnly(operationNames);
    if (mix.getAllTexts().isEmpty()) {
      return new double[] {0.7, 0.2, 0.1};
    }
    double[] weights =
        Arrays.stream(operationNames)
            .mapToDouble(operationName -> mix.getNumber(operationName, MAX_MIX_WEIGHT))
            .toArray();
    double sum = Arrays.stream(weights).sum();
    if (sum == 0) {
      throw phase.createError(name, "a mapping with at least one share above 0");
    }
    return Arrays.stream(weights).map(weight -> weight / sum).toArray();
  }

  private static List<HotKey> parseHotKeys(Fields phase, double updatesPerSecond, DataSpec data) {
    List<HotKey> hotKeys =
        phase.getMappings("hot_keys").stream()
            .map(fields -> fields.allowOnly("updates_per_second", "read_share"))
            .map(fields ->
                new HotKey(
                    fields.getNumber("updates_per_second", MAX_RATE),
                    fields.getNumber("read_share", 1)))
            .toList();
    double hotRate = hotKeys.stream().mapToDouble(HotKey::updatesPerSecond).sum();
    if (hotRate > updatesPerSecond * ROUNDING_TOLERANCE) {
      throw phase.createError(
          "updates_per_second",
          "at least the %.0f updates per second of its hot_keys".formatted(hotRate));
    }
    if (hotKeys.stream().mapToDouble(HotKey::readShare).sum() > ROUNDING_TOLERANCE) {
      throw phase.createError("hot_keys", "a list whose read_share values sum to at most 1");
    }
    if (hotKeys.size() > data.positionCount()) {
      throw phase.createError("hot_keys", "no longer than positions=" + data.positionCount());
    }
    return hotKeys;
  }

  private static @Nullable Burst parseBurst(Fields phase) {
    if (!phase.hasField("burst")) {
      return null;
    }
    Fields fields = phase.getMapping("burst").allowOnly("period", "duty").require("period", "duty");
    double duty = fields.getNumber("duty", 1);
    if (duty == 0) {
      throw fields.createError("duty", "above 0 and at most 1");
    }
    return new Burst(fields.getPositiveDurationNs("period"), duty);
  }

  private static Fault parseFault(Fields fields) {
    fields
        .allowOnly(
            "at",
            "action",
            "target",
            "scope",
            "duration",
            "disk",
            "count",
            "rate",
            "latency",
            "megabits",
            "repeat")
        .require("at", "action");

    long bitsPerSecond = Math.round(1e6 * fields.getNumber("megabits", MAX_MEGABITS));
    Action action = fields.getEnum("action", Action.KILL);
    if (action == Action.PACKET_LOSS) {
      fields.require("rate");
    } else if (action == Action.DELAY || action == Action.SLOW_DISK) {
      fields.require("latency");
    } else if (action == Action.BANDWIDTH && bitsPerSecond == 0) {
      throw fields.require("megabits").createError("megabits", "above 0");
    }
    Fields repeat = fields.getMapping("repeat").allowOnly("every", "times");
    if (fields.hasField("repeat")) {
      repeat.require("every", "times");
    }
    return new Fault(
        fields.getDurationNs("at"),
        action,
        fields.getEnum("target", Fault.Target.RANDOM),
        fields.getEnum("scope", Fault.Scope.PROCESS),
        fields.hasField("duration") ? fields.getDurationNs("duration") : null,
        fields.getEnum("disk", Fault.Disk.KEEP),
        fields.getInt("count", 1, 1, MAX_HOSTS),
        fields.getNumber("rate", 1),
        fields.getDurationNs("latency"),
        bitsPerSecond,
        repeat.getPositiveDurationNs("every"),
        repeat.getInt("times", 1, 1, MAX_REPEAT_TIMES));
  }
}
