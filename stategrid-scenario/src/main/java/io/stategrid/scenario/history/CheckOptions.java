package io.stategrid.scenario.history;

/**
 * What a check assumes.
 *
 * @param maxStalenessNs how long after an acknowledgement a read may start and still lack it
 * @param maxReadLeadNs how much longer that time is after another process's read returned the write
 * @param requiresFinalCheck whether each key needs a final read, and each book a final update
 * @param hasMissingCallers whether callers without a history may have applied any updates
 */
public record CheckOptions(
    long maxStalenessNs,
    long maxReadLeadNs,
    boolean requiresFinalCheck,
    boolean hasMissingCallers) {

  /** A bound of 1 ms, no read lead, a final check, and a history of every caller. */
  public static final CheckOptions DEFAULT = new CheckOptions(1_000_000, 0, true, false);

  public CheckOptions withMaxStalenessNs(long value) {
    return new CheckOptions(value, maxReadLeadNs, requiresFinalCheck, hasMissingCallers);
  }

  public CheckOptions withMaxReadLeadNs(long value) {
    return new CheckOptions(maxStalenessNs, value, requiresFinalCheck, hasMissingCallers);
  }

  public CheckOptions withoutFinalCheck() {
    return new CheckOptions(maxStalenessNs, maxReadLeadNs, false, hasMissingCallers);
  }

  public CheckOptions withMissingCallers() {
    return new CheckOptions(maxStalenessNs, maxReadLeadNs, requiresFinalCheck, true);
  }
}
