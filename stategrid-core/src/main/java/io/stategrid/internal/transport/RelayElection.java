package io.stategrid.internal.transport;

import io.stategrid.internal.transport.SiblingRings.Sibling;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the host's relay from the heartbeats in the rings: the live process with the highest
 * status, and among those the present relay or else the lowest member id.
 *
 * <p>Every process decides for itself. Each record names the relay that its writer has chosen, so
 * two relays at once neither lose nor duplicate messages. The heartbeat of a process expires while
 * it sleeps for lack of a role, so its siblings choose a process that is awake.
 */
final class RelayElection {
  private static final int INCUMBENT = 1;
  private static final int PREFERRED = 2;
  private static final int DEDICATED = 4;
  private static final int UNSATURATED = 8;
  private static final int UNPAUSED = 16;
  private static final int CONNECTED = 32;
  private static final int HAS_PEERS = 64;
  private static final long MIN_TIMEOUT_NS = 5_000_000;

  private static final int MIN_TIMEOUT_TICK_COUNT = 2;
  private static final long MAX_TIMEOUT_NS = 200_000_000;

  /**
   * Covers an ordinary collector pause of the copy's writer. A substitute would cause a gap in
   * every stream, and run cold code. A crash needs no timeout.
   */
  private static final long MIN_WRITER_TIMEOUT_NS = 20_000_000;

  private static final int MIN_WRITER_TIMEOUT_TICK_COUNT = 3;

  /** A standby can relieve a writer that pauses for longer only if frames reach it. */
  private static final long MAX_JUMP_NS = 20_000_000;

  /** A relay that gets no acknowledgement for this long yields: its socket may be cut off. */
  private static final long MIN_DISCONNECT_TIMEOUT_NS = 50_000_000;

  /** Recurring gaps raise that timeout: a starved network stack delays every sibling alike. */
  private static final long MAX_DISCONNECT_TIMEOUT_NS = 1_000_000_000;

  /** After a longer gap between two heartbeats, a process yields until it has no backlog. */
  private static final long MIN_PAUSE_NS = 100_000_000;

  private static final long BACKLOG_RECOVERY_NS = 1_000_000_000L;

  private final long memberId;
  private final SiblingRings rings;
  private final AdaptiveTimeout timeout =
      new AdaptiveTimeout(MIN_TIMEOUT_NS, MAX_JUMP_NS, MAX_TIMEOUT_NS);
  private final AdaptiveTimeout disconnectTimeout =
      new AdaptiveTimeout(
          MIN_DISCONNECT_TIMEOUT_NS, MAX_DISCONNECT_TIMEOUT_NS, MAX_DISCONNECT_TIMEOUT_NS);
  private int status = CONNECTED | UNPAUSED | UNSATURATED;
  private long recoveryEndNs = Long.MIN_VALUE;
  private long relayMemberId;
  private long lastHeartbeatNs;
  private long lastConnectedNs;
  private long acknowledgedSendTimeNs;
  private long tickIntervalNs;

  /** The heartbeat deadline of the sibling that is the relay, as last read. */
  private long relayDeadlineNs;

  /** The same, extended by the time for which this process has not run either. */
  private long extendedDeadlineNs;

  /** The relay has run since this time. */
  private long relayRunNs;

  private long lastElectionNs;
  private long publishedDeadlineNs;
  private boolean isBlocked;
  private boolean isRequired;
  private boolean isRelayLoaded;
  private boolean hasRelayOnlyDirectRoutes;

  RelayElection(long memberId, SiblingRings rings, long nowNs) {
    this.memberId = memberId;
    this.rings = rings;
    this.relayMemberId = memberId;
    this.lastHeartbeatNs = nowNs;
    this.lastConnectedNs = nowNs;
  }

  boolean isRelay() {
    return relayMemberId == memberId;
  }

  boolean hasSiblings() {
    return !rings.getSiblings().isEmpty();
  }

  long getRelayMemberId() {
    return relayMemberId;
  }

  /** Returns the time up to which the relay has sent what it was given: two ticks before it ran. */
  long estimateSentUntilNs() {
    return (isRelay() ? lastElectionNs : relayRunNs) - 2 * tickIntervalNs;
  }

  /** Returns whether the relay is a sibling that sends only on its ticks. */
  boolean isRelayLoaded() {
    return isRelayLoaded;
  }

  /** Returns whether the relay is a sibling that reaches every host in one hop. */
  boolean hasRelayOnlyDirectRoutes() {
    return hasRelayOnlyDirectRoutes;
  }

  /**
   * Returns false from when this process, as the relay, got no acknowledgement until it gets one.
   */
  boolean isConnected() {
    return (status & CONNECTED) != 0 && !isBlocked;
  }

  /** Returns the member that other hosts should send to, or 0 if this process cannot tell. */
  long getAnnouncedRelayId() {
    return isConnected() && (status & HAS_PEERS) != 0 ? relayMemberId : 0;
  }

  void setPreferred(boolean isPreferred) {
    setStatus(PREFERRED, isPreferred);
  }

  void setDedicated(boolean isDedicated) {
    setStatus(DEDICATED, isDedicated);
  }

  void setAvoided(boolean isAvoided) {
    setStatus(UNSATURATED, !isAvoided);
  }

  /** A required process yields only while it is silent or cut off, not for its load. */
  void setRequired(boolean isRequired) {
    this.isRequired = isRequired;
  }

  /** A blocked process hears nobody, and cannot tell whether a sibling has taken over. */
  void setBlocked(boolean isBlocked) {
    this.isBlocked = isBlocked;
  }

  void setHasPeers(boolean hasPeers) {
    setStatus(HAS_PEERS, hasPeers);
  }

  void setTickIntervalNs(long tickIntervalNs) {
    this.tickIntervalNs = tickIntervalNs;
  }

  /** Records that another host has received the packet that was sent at {@code sendTimeNs}. */
  void observeAcknowledgement(long sendTimeNs, long nowNs) {
    if (sendTimeNs > acknowledgedSendTimeNs) {
      acknowledgedSendTimeNs = sendTimeNs;
      disconnectTimeout.observeGap(Math.max(0, nowNs - lastConnectedNs));
      markConnected(nowNs);
    }
  }

  /** Records that packets pass in both directions, or that there is no other host. */
  void markConnected(long nowNs) {
    lastConnectedNs = nowNs;
    setStatus(CONNECTED, true);
  }

  /** Records that the last poll found a backlog. After a pause, repairs of the copies follow. */
  void markBacklog(long nowNs) {
    if ((status & UNPAUSED) == 0) {
      recoveryEndNs = nowNs + BACKLOG_RECOVERY_NS;
    }
  }

  /** Checks for silence. Every packet that arrived before {@code pollTimeNs} has been read. */
  void checkConnection(long pollTimeNs) {
    // The longer timeout only prevents takeovers, so a process without siblings does not use it.
    long timeoutNs = hasSiblings() ? disconnectTimeout.getTimeoutNs() : MIN_DISCONNECT_TIMEOUT_NS;
    if (isRelay() && pollTimeNs - lastConnectedNs > timeoutNs + computeTimeoutNs()) {
      setStatus(CONNECTED, false);
    }
  }

  /** Keeps a planned sleep of {@code idleNs} from counting as a gap between two heartbeats. */
  void addIdleTime(long idleNs) {
    lastHeartbeatNs += idleNs;
  }

  /** Publishes a heartbeat and selects the relay. Returns whether this process has become it. */
  boolean electRelay(long nowNs) {
    if (nowNs - lastHeartbeatNs > MIN_PAUSE_NS && (status & HAS_PEERS) != 0) {
      recoveryEndNs = Math.max(recoveryEndNs, nowNs);
    }
    setStatus(UNPAUSED, nowNs > recoveryEndNs);
    // A process that was the relay when it stalled may have been replaced since.
    setStatus(INCUMBENT, isRelay() && hasSiblings() && nowNs < publishedDeadlineNs);
    timeout.observeGap(nowNs - lastHeartbeatNs);
    long stallNs = Math.max(0, nowNs - lastHeartbeatNs - Math.max(MIN_TIMEOUT_NS, tickIntervalNs));
    lastConnectedNs = Math.min(nowNs, lastConnectedNs + stallNs);
    extendRelayDeadline(stallNs, nowNs);
    lastHeartbeatNs = nowNs;
    lastElectionNs = nowNs;
    int bestStatus = isRequired ? status | UNPAUSED | UNSATURATED : status;
    long timeoutNs = Math.max(computeTimeoutNs(), isRequired ? computeWriterTimeoutNs() : 0);
    publishedDeadlineNs = nowNs + timeoutNs;
    rings.writeHeartbeat(publishedDeadlineNs, bestStatus);
    boolean wasRelay = isRelay();
    Sibling relay;
    do {
      relay = findBestSibling(bestStatus, nowNs);
    } while (relay != null && rings.detectEnd(relay, nowNs, tickIntervalNs));
    relayMemberId = relay == null ? memberId : relay.memberId;
    isRelayLoaded = relay != null && relay.isLoaded();
    hasRelayOnlyDirectRoutes = relay != null && relay.hasOnlyDirectRoutes();
    if (!wasRelay && (status & CONNECTED) != 0) {
      lastConnectedNs = nowNs;
    }
    return isRelay() && !wasRelay;
  }

  /** Lets a sibling take over at once. */
  void resign() {
    rings.writeHeartbeat(0, 0);
  }

  private long computeTimeoutNs() {
    return Math.max(timeout.getTimeoutNs(), MIN_TIMEOUT_TICK_COUNT * tickIntervalNs);
  }

  private long computeWriterTimeoutNs() {
    return Math.max(MIN_WRITER_TIMEOUT_NS, MIN_WRITER_TIMEOUT_TICK_COUNT * tickIntervalNs);
  }

  /**
   * The relay's silence counts only while this process runs. If their host stalls as a whole, the
   * first process to wake would otherwise take over, which only reorders the host's traffic.
   */
  private void extendRelayDeadline(long stallNs, long nowNs) {
    List<Sibling> siblings = rings.getSiblings();
    for (int index = 0; index < siblings.size(); index++) {
      if (siblings.get(index).memberId == relayMemberId) {
        long deadlineNs = siblings.get(index).reader.getHeartbeatDeadlineNs();
        long previousNs = deadlineNs == relayDeadlineNs ? extendedDeadlineNs : deadlineNs;
        extendedDeadlineNs = Math.min(previousNs + stallNs, nowNs + computeWriterTimeoutNs());
        relayRunNs = deadlineNs == relayDeadlineNs ? relayRunNs : lastElectionNs;
        relayDeadlineNs = deadlineNs;
      }
    }
  }

  /** Returns the best live sibling, or null if this process with {@code ownStatus} is better. */
  private @Nullable Sibling findBestSibling(int ownStatus, long nowNs) {
    Sibling best = null;
    int bestStatus = ownStatus;
    List<Sibling> siblings = rings.getSiblings();
    for (int index = 0; index < siblings.size(); index++) {
      Sibling sibling = siblings.get(index);
      int siblingStatus = sibling.getRelayStatus();
      long bestId = best == null ? memberId : best.memberId;
      boolean isBetter =
          siblingStatus > bestStatus || (siblingStatus == bestStatus && sibling.memberId < bestId);
      long minDeadlineNs = sibling.memberId == relayMemberId ? extendedDeadlineNs : 0;
      if (isBetter && sibling.isLive(nowNs, minDeadlineNs)) {
        best = sibling;
        bestStatus = siblingStatus;
      }
    }
    return best;
  }

  private void setStatus(int flag, boolean isSet) {
    status = isSet ? status | flag : status & ~flag;
  }
}
