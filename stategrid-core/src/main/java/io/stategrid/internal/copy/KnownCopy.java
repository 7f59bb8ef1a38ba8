package io.stategrid.internal.copy;

import io.stategrid.internal.store.CopyMemory;
import org.jspecify.annotations.Nullable;

/** A copy that this process has mapped, and its opinion of the writer. Agent thread only. */
final class KnownCopy {
  /**
   * A writer that is silent for this long is replaced. That takes about as long again and a second
   * mapping, so it pays only for more than a collector's pause; G1 aims at 200 ms.
   */
  static final long PAUSE_TIMEOUT_NS = 250_000_000;

  /** The term of a private copy, which every shared one outranks. */
  static final long PRIVATE_TERM = -1;

  /** The term of a copy that applies its frames in batches, and so is usually stale. */
  static final long STANDBY_TERM = 0;

  final long mappingId;
  final MappedCopy copy;

  /** Null unless this process has created the mapping. */
  final @Nullable CopyMemory memory;

  // The header, as of the last refresh.
  long writerId;
  long term;
  long successorId;
  boolean isHandingOver;
  boolean isCatchingUp;
  private long state;

  /** The writer was running while it was in this member's cluster state and history. */
  boolean isTrusted;

  /** The last listing of the directory had its file, or was before its creation. */
  boolean isListed = true;

  private long heartbeatDeadlineNs;
  private long silenceNs;
  private boolean isExpired;
  private boolean isWriterDead;

  KnownCopy(long mappingId, MappedCopy copy, @Nullable CopyMemory memory) {
    this.mappingId = mappingId;
    this.copy = copy;
    this.memory = memory;
    isTrusted = memory != null;
  }

  /** Loads the header, after this process has been running for {@code elapsedNs} more. */
  void refresh(long nowNs, long elapsedNs) {
    writerId = copy.getHeaderWord(CopyLayout.WRITER_ID);
    term = copy.getHeaderWord(CopyLayout.TERM);
    state = copy.getHeaderWord(CopyLayout.STATE);
    successorId = copy.getHeaderWord(CopyLayout.SUCCESSOR_ID);
    isHandingOver = copy.getHeaderWord(CopyLayout.IS_HANDING_OVER) != 0;
    isCatchingUp = copy.getHeaderWord(CopyLayout.IS_CATCHING_UP) != 0;
    long deadlineNs = copy.getHeaderWord(CopyLayout.HEARTBEAT_DEADLINE);
    silenceNs = deadlineNs == heartbeatDeadlineNs && memory == null ? silenceNs + elapsedNs : 0;
    isExpired &= silenceNs > 0;
    heartbeatDeadlineNs = deadlineNs;
    if (memory == null
        && !hasEnded()
        && (!isTrusted || (term == STANDBY_TERM ? silenceNs > 0 : nowNs > deadlineNs))) {
      isWriterDead = !copy.rows.isWriterAlive();
    }
  }

  /** Returns whether the mapping will never change again. */
  boolean hasEnded() {
    return isWriterDead || state == CopyLayout.RETIRED;
  }

  boolean isLive() {
    return isTrusted && !hasEnded() && !isExpired;
  }

  /** Returns true once when the silence of a running writer reaches {@code timeoutNs}. */
  boolean checkExpiry(long timeoutNs) {
    boolean wasLive = isLive();
    isExpired |= silenceNs >= timeoutNs;
    return wasLive && isExpired;
  }

  boolean isPausing() {
    return silenceNs >= Candidacy.MIN_PAUSE_NS;
  }

  boolean isStandby() {
    return term == STANDBY_TERM;
  }

  boolean isReady() {
    return state == CopyLayout.READY;
  }

  /** Returns whether the writer had missed a duty cycle at {@code nowNs}, the last refresh. */
  boolean isLate(long nowNs) {
    return nowNs > heartbeatDeadlineNs;
  }

  /**
   * Orders the live copies. Of two that lead, one whose file was deleted yields, because the
   * other's writer may have started later, and then cannot map it.
   */
  boolean isBetterLeaderThan(KnownCopy other) {
    return isListed != other.isListed && Math.min(term, other.term) > STANDBY_TERM
        ? isListed
        : outranks(other);
  }

  /** Orders the copies of a host alike in all its processes. */
  boolean outranks(KnownCopy other) {
    return term != other.term ? term > other.term : mappingId > other.mappingId;
  }

  /** Returns whether readers lose nothing by switching from {@code other} to this copy. */
  boolean canReplace(KnownCopy other, long nowNs) {
    if (isReady() != other.isReady()) {
      return isReady();
    }
    long sinceNs = nowNs - PrimaryDirectory.SILENCE_TIMEOUT_NS;
    return copy.countAdvancedSince(sinceNs) >= other.copy.countAdvancedSince(sinceNs);
  }

  /** Unmaps the copy. Threads that still read it are refused. */
  void close() {
    if (memory == null) {
      copy.rows.close();
    } else {
      memory.close();
    }
  }
}
