package io.stategrid.acceptance.checker;

import io.stategrid.GridConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The configured freshness of reads.
 *
 * @param maxStalenessNs how long after an acknowledgement a read may start and still lack it
 * @param maxReadLeadNs how much longer that time is after another process's read
 */
public record ReadBounds(long maxStalenessNs, long maxReadLeadNs) {
  /** The bounds that the manual promises with default settings. */
  public static final ReadBounds DEFAULT = new ReadBounds(1_000_000, 0);

  /** Returns the bounds of members with {@code settings}, each of the form {@code name=value}. */
  public static ReadBounds parseSettings(List<String> settings) {
    GridConfig.Builder builder =
        GridConfig.builder()
            .setDataDirectory(Path.of("unused"))
            .setMaxStaleness(Duration.ofNanos(DEFAULT.maxStalenessNs))
            .setMaxReadLead(Duration.ofNanos(DEFAULT.maxReadLeadNs));
    for (String setting : settings) {
      String[] parts = setting.split("=", 2);
      if (parts.length < 2) {
        throw new IllegalArgumentException("setting=" + setting + " must have the form name=value");
      }
      builder.set(parts[0], parts[1]);
    }
    GridConfig config = builder.build();
    return new ReadBounds(config.getMaxStaleness().toNanos(), config.getMaxReadLead().toNanos());
  }
}
