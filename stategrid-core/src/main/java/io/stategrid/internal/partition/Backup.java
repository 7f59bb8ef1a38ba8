package io.stategrid.internal.partition;

import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import io.stategrid.internal.replication.Replica;
import io.stategrid.internal.time.HostClocks;

/**
 * The backup or learner side of replication for one partition: grants leases, acknowledges saved
 * entries, and notices a silent primary. {@link Followers} documents the messages.
 */
final class Backup {
  /** How long a proposed primary may stay silent before its first lease request. */
  private static final long FIRST_CONTACT_TIMEOUT_NS = 150_000_000;

  /**
   * The acknowledgements of an epoch's first such interval all have a sample, and one of each
   * later.
   */
  private static final long SAMPLE_INTERVAL_NS = 1_000_000_000;

  private final MemberContext context;
  private final HostClocks hostClocks;
  private final Replica replica;
  private int epoch;
  private long primaryMemberId;
  private long grantSendTimeNs;
  private int grantDurationNs;
  private long grantedUntilNs;
  private long acknowledgedIndex;
  private boolean isAckDue;
  private long firstGrantSendTimeNs;
  private long sampledGrantSendTimeNs;
  private int monitoredEpoch;
  private long suspicionRunTimeNs;

  Backup(MemberContext context, HostClocks hostClocks, Replica replica) {
    this.hostClocks = hostClocks;
    this.context = context;
    this.replica = replica;
  }

  /** Returns the local time at which every lease that this member has granted has ended. */
  long getGrantedUntilNs() {
    return grantedUntilNs;
  }

  /** Stops acknowledging the previous epoch. */
  void beginEpoch(int epoch) {
    this.epoch = epoch;
    primaryMemberId = 0;
    grantSendTimeNs = 0;
    acknowledgedIndex = 0;
    isAckDue = false;
  }

  /** Expects to hear from the primary of {@code primaryEpoch} soon, unless it is outdated. */
  void expectContact(int primaryEpoch) {
    expectContact(primaryEpoch, FIRST_CONTACT_TIMEOUT_NS + 4 * context.getRetryTimeoutNs());
  }

  int getMonitoredEpoch() {
    return monitoredEpoch;
  }

  boolean isPrimaryExpired() {
    return context.getRunTimeNs() > suspicionRunTimeNs;
  }

  void grantLease(long memberId, long sendTimeNs, int durationNs) {
    primaryMemberId = memberId;
    isAckDue = true;
    if (sendTimeNs > grantSendTimeNs) {
      if (grantSendTimeNs == 0) {
        firstGrantSendTimeNs = sendTimeNs;
      }
      grantSendTimeNs = sendTimeNs;
      grantDurationNs = durationNs;
      grantedUntilNs =
          Math.max(grantedUntilNs, context.readClockNs() + LeasePolicy.addDrift(durationNs));
      expectContact(epoch, durationNs);
    }
  }

  /** Acknowledges a new lease request, or entries that have been saved since the last time. */
  void acknowledge(byte loadLevel, boolean hasGap) {
    if (primaryMemberId == 0) {
      return;
    }
    long savedIndex = replica.getLog().getLastEpoch() == epoch ? replica.getSavedIndex() : 0;
    if (isAckDue || savedIndex > acknowledgedIndex) {
      isAckDue = false;
      acknowledgedIndex = savedIndex;
      MessageWriter writer =
          context
              .getWriter()
              .begin(MessageType.APPEND_ACK, replica.getPartitionId())
              .putInt(epoch)
              .putLong(grantSendTimeNs)
              .putInt(grantDurationNs)
              .putLong(savedIndex)
              .putLong(savedIndex == 0 ? 0 : replica.getLog().getLastIndex())
              .putBoolean(hasGap)
              .putByte(loadLevel);
      if (grantSendTimeNs - firstGrantSendTimeNs < SAMPLE_INTERVAL_NS
          || grantSendTimeNs - sampledGrantSendTimeNs >= SAMPLE_INTERVAL_NS) {
        sampledGrantSendTimeNs = grantSendTimeNs;
        hostClocks.writeSample(writer);
      }
      writer.sendDirect(primaryMemberId);
    }
  }

  private void expectContact(int primaryEpoch, long timeoutNs) {
    if (primaryEpoch >= monitoredEpoch) {
      monitoredEpoch = primaryEpoch;
      suspicionRunTimeNs = context.getRunTimeNs() + timeoutNs;
    }
  }
}
