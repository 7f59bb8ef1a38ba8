package io.stategrid.internal.stream;

import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * Decides whether this member's frames may omit a write that a later one replaces. They may, except
 * in the tables that some member subscribes to, which it announces to all members. A subscriber
 * that misses a write despite its announcements fetches those entries instead.
 *
 * <pre>
 * EVERY_CHANGE: tableId i32 for each subscribed table
 * </pre>
 */
public final class ConflationPolicy {
  private static final long ANNOUNCEMENT_INTERVAL_NS = 250_000_000;
  private static final long ANNOUNCEMENT_LIFETIME_NS = 8 * ANNOUNCEMENT_INTERVAL_NS;

  private final MemberContext context;

  /** The number of this member's subscriptions, by table id. */
  private final Int2IntCounterMap subscriptionCounts = new Int2IntCounterMap(0);

  /** By table id, the run time at which its last announcement expires. */
  private final Long2LongHashMap suspensionEndsNs = new Long2LongHashMap(Long.MIN_VALUE);

  private long nextAnnouncementNs;

  public ConflationPolicy(MemberContext context) {
    this.context = context;
  }

  /** Counts a subscription of this member. */
  public void addSubscription(int tableId) {
    if (subscriptionCounts.incrementAndGet(tableId) == 1) {
      nextAnnouncementNs = Long.MIN_VALUE;
    }
  }

  public void removeSubscription(int tableId) {
    subscriptionCounts.decrementAndGet(tableId);
  }

  /** Returns whether this member has a subscription to a table. */
  public boolean isSubscribed(int tableId) {
    return subscriptionCounts.containsKey(tableId);
  }

  /** Announces the subscribed tables if it is time to. Each duty cycle with any must call it. */
  public void announceSubscriptions() {
    if (context.getNowNs() >= nextAnnouncementNs) {
      nextAnnouncementNs = context.getNowNs() + ANNOUNCEMENT_INTERVAL_NS;
      MessageWriter writer = context.getWriter().begin(MessageType.EVERY_CHANGE);
      subscriptionCounts.forEach((tableId, _) -> writer.putInt(tableId));
      writer.broadcast();
    }
  }

  /** Handles EVERY_CHANGE. */
  public void onAnnouncement(MessageReader message) {
    while (message.getRemainingLength() > 0) {
      suspensionEndsNs.put(message.getInt(), context.getRunTimeNs() + ANNOUNCEMENT_LIFETIME_NS);
    }
  }

  /** Returns false while this member is too new to have heard the announcements. */
  boolean mayConflate() {
    return context.getRunTimeNs() > 2 * ANNOUNCEMENT_INTERVAL_NS;
  }

  boolean needsEveryChange(int tableId) {
    return context.getRunTimeNs() <= suspensionEndsNs.get(tableId);
  }
}
