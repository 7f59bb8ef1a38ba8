package io.stategrid.internal.cluster;

import io.stategrid.internal.transport.LinkQuality;

/**
 * A measurement by which {@link HostHealth} compares the hosts. Its position is its code on disk,
 * so only append here.
 */
public enum Symptom {
  PACKET_LOSS(
      LinkQuality.HIGH_LOSS_PERCENT,
      LinkQuality.HIGH_LOSS_PERCENT,
      60,
      "its links lose at least %d%% of their packets, or of the long ones. Check its network"
          + " interface, its switch port and the MTU"),
  LINK_DELAY(
      LinkQuality.HIGH_DELAY_MS,
      100,
      60,
      "its links delay packets by at least %d ms. It is distant, or its link is saturated"),

  /** The age of the oldest unsaved entry. */
  SAVE_DELAY(150, Integer.MAX_VALUE, 10, "its disk delays saves by at least %d ms"),

  /** Cold code and collections cause stalls too, so {@link StallScores} confirms them. */
  STALLS(
      6,
      Integer.MAX_VALUE,
      0,
      "it stalls for at least %d%% of the time. Check its CPU load, CPU quota and steal time"),

  /** For how many ms the backups have renewed a primary's lease, but received no pending entry. */
  COMMIT_STALL(
      2_000,
      Integer.MAX_VALUE,
      60,
      "one of its primaries has committed nothing for at least %d ms, although its backups answer."
          + " Check its links for a wrong MTU or a filter"),

  /** The share of the other hosts that receive no frame of one of its primaries. */
  MISSING_FRAMES(
      51,
      Integer.MAX_VALUE,
      1_000,
      "%d%% of the other hosts have received no frames of one of its primaries for seconds. Check"
          + " the links of its relay");

  /** The factor by which a slow host exceeds the median of the others. */
  static final int MIN_OUTLIER_RATIO = 3;

  /** The level of a report whose value is high and harmful. It is 1 if only high, or else 0. */
  static final int HARMFUL_LEVEL = 2;

  /** From this value on, a host should be no primary and no voter. */
  final int slowValue;

  /** From this value on, a host should hold no replica. */
  final int impairedValue;

  /** A cause that all hosts share shows in their reports within this time. */
  final long confirmationDelayNs;

  private final String format;

  Symptom(int slowValue, int impairedValue, int confirmationDelayMs, String format) {
    this.slowValue = slowValue;
    this.impairedValue = impairedValue;
    this.confirmationDelayNs = confirmationDelayMs * 1_000_000L;
    this.format = format;
  }

  public void addReport(ReportSink sink, long value) {
    addReport(sink, value, true);
  }

  /**
   * Reports {@code value}, unless it is too small to affect any comparison.
   *
   * @param isHarmful false if the value delays nobody, and so cannot make a healthy host slow
   */
  public void addReport(ReportSink sink, long value, boolean isHarmful) {
    if (value * MIN_OUTLIER_RATIO >= slowValue) {
      int highLevel = isHarmful ? HARMFUL_LEVEL : 1;
      int level = isHigh(value) && this != STALLS ? highLevel : 0;
      sink.addReport(ReportKind.SYMPTOM, 0, level, getCode(), value);
    }
  }

  /** Returns whether it proves that partitions do not serve, so that any other host is better. */
  boolean stopsPartitions() {
    return this == COMMIT_STALL || this == MISSING_FRAMES;
  }

  boolean isOfLink() {
    return this == PACKET_LOSS || this == LINK_DELAY;
  }

  public boolean isHigh(long value) {
    return value >= slowValue;
  }

  @SuppressWarnings("EnumOrdinal") // The position is the documented code.
  int getCode() {
    return ordinal();
  }

  String describeValue(int value) {
    return format.formatted(value);
  }
}
