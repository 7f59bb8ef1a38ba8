package io.stategrid.internal.stream;

import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageType;

/**
 * Decides whether this member's frames may omit a write that a later one replaces. They may unless
 * a member has subscriptions, which need every change and are announced to all members. A copy that
 * gets a conflated batch despite its subscriptions fetches those entries instead.
 *
 * <pre>
 * EVERY_CHANGE: no fields
 * </pre>
 */
public final class ConflationPolicy {
  private static final long ANNOUNCEMENT_INTERVAL_NS = 250_000_000;
  private static final long ANNOUNCEMENT_LIFETIME_NS = 8 * ANNOUNCEMENT_INTERVAL_NS;

  private final MemberContext context;

  /** A new member has not heard the announcements yet. */
  private long suspensionEndNs = 2 * ANNOUNCEMENT_INTERVAL_NS;

  private long nextAnnouncementNs;

  public ConflationPolicy(MemberContext context) {
    this.context = context;
  }

  /** Keeps all primaries from conflating, for as long as each duty cycle calls it. */
  public void requestEveryChange() {
    if (context.getNowNs() >= nextAnnouncementNs) {
      nextAnnouncementNs = context.getNowNs() + ANNOUNCEMENT_INTERVAL_NS;
      context.getWriter().begin(MessageType.EVERY_CHANGE).broadcast();
    }
  }

  /** Handles EVERY_CHANGE. */
  public void onAnnouncement() {
    suspensionEndNs = context.getRunTimeNs() + ANNOUNCEMENT_LIFETIME_NS;
  }

  boolean mayConflate() {
    return context.getRunTimeNs() > suspensionEndNs;
  }
}
