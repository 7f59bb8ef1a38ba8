package io.stategrid.scenario.history;

/**
 * How much was checked.
 *
 * @param updateCount all submitted updates, whatever their outcome
 * @param readCount reads that were checked in their process
 * @param stalenessSampleCount rows of sampled reads that were checked offline
 * @param unknownCount updates with an unknown outcome
 * @param notAppliedCount updates that were reported as not applied
 * @param failedCount updates that were rejected without a result, as by an exception
 */
public record Coverage(
    long updateCount,
    long readCount,
    long stalenessSampleCount,
    long unknownCount,
    long notAppliedCount,
    long failedCount) {
  static final Coverage NONE = new Coverage(0, 0, 0, 0, 0, 0);

  Coverage add(Coverage other) {
    return new Coverage(
        updateCount + other.updateCount,
        readCount + other.readCount,
        stalenessSampleCount + other.stalenessSampleCount,
        unknownCount + other.unknownCount,
        notAppliedCount + other.notAppliedCount,
        failedCount + other.failedCount);
  }
}
