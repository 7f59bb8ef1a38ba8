package io.stategrid.risk;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * One halt of a book, a desk or the firm.
 *
 * @param reason identifies the halt within its scope: one line of 1 to 200 bytes in UTF-8
 * @param reduceOnly whether closing orders are still admitted
 * @param timeMs the wall time at which it was set, or 0 if that is unknown
 */
public record Halt(String reason, boolean reduceOnly, long timeMs) {
  /** The reason of {@link RiskModel#SET_HALTED}, and of the halts that reports cause. */
  public static final String UNSPECIFIED_REASON = "unspecified";

  /** The reason of the firm's halt after an accepted loss. */
  public static final String LOSS_REASON = "accept-loss";

  /** The reason of an import's halt of a book whose other limits it has yet to restore. */
  public static final String IMPORT_REASON = "import: restoring its limits";

  /** Starts the reason of the firm's halt in a book outside the hierarchy. */
  public static final String FIRM_PREFIX = "firm: ";

  private static final int MAX_REASON_LENGTH = 200;

  static void checkReason(String reason) {
    if (reason.isBlank()
        || reason.chars().anyMatch(Character::isISOControl)
        || reason.getBytes(UTF_8).length > MAX_REASON_LENGTH) {
      throw new IllegalArgumentException(
          "reason must be one line of 1 to %d bytes in UTF-8".formatted(MAX_REASON_LENGTH));
    }
  }
}
