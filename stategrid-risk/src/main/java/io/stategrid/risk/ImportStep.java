package io.stategrid.risk;

/**
 * The arguments of {@link RiskModel#ADVANCE_IMPORT}: one step of a run of a named import.
 *
 * @param runId random, and not 0
 * @param fileDigest identifies all values of the file
 * @param positionDigest identifies its positions, whatever their order and the other columns
 * @param limitDigest identifies its limits, or is 0 if it has none
 * @param cutoffMs the file's stated cutoff, or 0
 * @param startTimeMs the wall time at which the run began, or 0
 */
public record ImportStep(
    Kind kind,
    String name,
    long runId,
    long positionCount,
    long fileDigest,
    long positionDigest,
    long limitDigest,
    long cutoffMs,
    long startTimeMs) {

  /** The steps, in their order. */
  public enum Kind {
    /** Takes the name from any other run, and makes it incomplete unless this file completed it. */
    CLAIM,
    /** Checks the claim before the first load. */
    CHECK,
    /** Checks it too, and records that no stored value differs from the file. */
    CONFIRM_FILE,
    /** Only checks the claim. */
    CONTINUE,
    COMPLETE
  }

  /**
   * What a step has found.
   *
   * @param hasClaim false if another run has claimed the name since, so that this one must end
   * @param hasCompletedBefore whether these positions have ever completed the name. Every
   *     difference since then is a fill or a tick.
   * @param hasNewLimits whether they last did that with other limits, and no other positions have
   *     been loaded under the name since
   * @param isComplete whether the name is complete
   * @param isResumed whether an earlier run has confirmed this file, and not completed it
   * @param elapsedSeconds the time since then
   * @param hadEarlierRun whether another run has had the name, and may still have loads in flight
   * @param hasOtherBooks whether the new limits are in a file without positions that lists other
   *     books
   * @param hasNewCutoff whether the file must be loaded again, because it has another cutoff than
   *     at its completion, or a loss was accepted since
   * @param cutoffMs that of the resumed or repeated run, or else of this one
   * @param startTimeMs that of the resumed or repeated run, or else of this one
   */
  public record Result(
      boolean hasClaim,
      boolean hasCompletedBefore,
      boolean hasNewLimits,
      boolean isComplete,
      boolean isResumed,
      int elapsedSeconds,
      boolean hadEarlierRun,
      boolean hasOtherBooks,
      boolean hasNewCutoff,
      long cutoffMs,
      long startTimeMs) {}

  ImportStep withLimitDigest(long digest) {
    return copyStep(kind, digest, cutoffMs, startTimeMs);
  }

  ImportStep withTimes(long newCutoffMs, long newStartTimeMs) {
    return copyStep(kind, limitDigest, newCutoffMs, newStartTimeMs);
  }

  public ImportStep withKind(Kind newKind) {
    return copyStep(newKind, limitDigest, cutoffMs, startTimeMs);
  }

  private ImportStep copyStep(Kind newKind, long digest, long newCutoffMs, long newStartTimeMs) {
    return new ImportStep(
        newKind,
        name,
        runId,
        positionCount,
        fileDigest,
        positionDigest,
        digest,
        newCutoffMs,
        newStartTimeMs);
  }
}
