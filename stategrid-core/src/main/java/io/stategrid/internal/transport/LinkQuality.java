package io.stategrid.internal.transport;

import java.util.List;

/**
 * The condition of one member's links. Each figure is the lower median over the other hosts, so
 * that only a cause on the local host, or one that all hosts share, raises it.
 *
 * @param faultyHostIds the host instances whose links carry no long packet in some direction
 */
public record LinkQuality(int lossPercent, int delayMs, List<Long> faultyHostIds) {
  public static final LinkQuality PERFECT = new LinkQuality(0, 0, List.of());

  /** From this loss on, most updates wait for a retransmission. */
  public static final int HIGH_LOSS_PERCENT = 10;

  /** No default release delay covers this delay. */
  public static final int HIGH_DELAY_MS = 25;
}
