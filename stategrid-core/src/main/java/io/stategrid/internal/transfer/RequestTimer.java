package io.stategrid.internal.transfer;

import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageWriter;

/**
 * The timeout, backoff and path of a request that is repeated until its source answers.
 *
 * <p>Requests and responses go from socket to socket. Without a response, every other request and
 * its response take the route of the frames instead, which avoids a link that is cut.
 */
final class RequestTimer {
  private static final int MAX_BACKOFF_EXPONENT = 4;

  /** After this many requests without a response, the source is busy or gone. */
  private static final int MAX_RESPONSIVE_ATTEMPTS = 3;

  /** After this many requests without a response, the other path is tried too. */
  private static final int ATTEMPTS_BEFORE_OTHER_PATH = 2;

  /** The direct path is tried first again once the route has been unused for this long. */
  private static final long ROUTE_PREFERENCE_NS = 1_000_000_000;

  private final MemberContext context;
  private int attemptCount;
  private long firstAttemptRunTimeNs;
  private long deadlineNs;
  private long routePreferenceEndNs;
  private boolean isRouted;

  RequestTimer(MemberContext context) {
    this.context = context;
  }

  /** Selects the path of the next request, and starts its timeout. */
  void beginAttempt(long extraTimeoutNs) {
    long runTimeNs = context.getRunTimeNs();
    if (attemptCount == 0) {
      firstAttemptRunTimeNs = runTimeNs;
    }

    boolean isOtherPath = attemptCount >= ATTEMPTS_BEFORE_OTHER_PATH && attemptCount % 2 == 0;
    isRouted = (runTimeNs < routePreferenceEndNs) != isOtherPath;
    long timeoutNs = context.getRetryTimeoutNs() + extraTimeoutNs;
    deadlineNs = runTimeNs + (timeoutNs << Math.min(attemptCount++, MAX_BACKOFF_EXPONENT));
  }

  /** Records one message of a response, which as a whole can take longer than the timeout. */
  void onResponse(boolean wasRouted) {
    deadlineNs = Math.max(deadlineNs, context.getRunTimeNs() + context.getRetryTimeoutNs());
    routePreferenceEndNs = wasRouted ? context.getRunTimeNs() + ROUTE_PREFERENCE_NS : 0;
  }

  void resetAttempts() {
    attemptCount = 0;
  }

  int getAttemptCount() {
    return attemptCount;
  }

  boolean isRouted() {
    return isRouted;
  }

  boolean hasTimedOut() {
    return context.getRunTimeNs() > deadlineNs;
  }

  boolean isSourceResponsive() {
    return attemptCount <= MAX_RESPONSIVE_ATTEMPTS;
  }

  boolean isSourceSilentFor(long durationNs) {
    return !isSourceResponsive() && context.getRunTimeNs() - firstAttemptRunTimeNs > durationNs;
  }

  /** Sends {@code request} on the path of the current attempt. */
  void sendRequest(MessageWriter request, long sourceMemberId) {
    if (isRouted) {
      request.send(sourceMemberId);
    } else {
      request.sendDirect(sourceMemberId);
    }
  }
}
