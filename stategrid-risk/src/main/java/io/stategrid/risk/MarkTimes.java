package io.stategrid.risk;

/**
 * How old the marks of a file's book are. Both are wall times.
 *
 * @param fileTimeMs when the file was written or its export began, or 0 if unknown. Only a later
 *     tick outranks its price.
 * @param exportedTimeMs when the oldest valid mark of an exported book was set; {@link
 *     #UNKNOWN_TIME_MS} for an export that does not say; 0 for any other file, whose marks are new
 */
public record MarkTimes(long fileTimeMs, long exportedTimeMs) {
  public static final MarkTimes NONE = new MarkTimes(0, 0);
  public static final long UNKNOWN_TIME_MS = -1;
}
