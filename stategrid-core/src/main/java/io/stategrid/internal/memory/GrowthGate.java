package io.stategrid.internal.memory;

import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.ReplicaSet;
import io.stategrid.internal.config.SettingParser;
import io.stategrid.internal.log.LogEntry;
import io.stategrid.internal.protocol.Counter;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowCharge;
import io.stategrid.internal.store.RowData;
import io.stategrid.internal.store.RowRecord;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Finds the updates that would add to the rows of an owner whose row memory is full. */
public final class GrowthGate {
  private static final long ANNOUNCEMENT_TIMEOUT_NS =
      20 * RowMemoryMonitor.ANNOUNCEMENT_INTERVAL_NS;

  private record FullOwner(long memberId, long expiryRunTimeNs, String error) {}

  private final MemberContext context;
  private final List<FullOwner> fullOwners = new ArrayList<>();
  private long lowExpiryRunTimeNs = Long.MIN_VALUE;
  private final RowData row = new RowData();

  public GrowthGate(MemberContext context) {
    this.context = context;
  }

  /** Handles ROW_MEMORY. */
  public void onAnnouncement(long memberId, ClusterState state, MessageReader reader) {
    boolean isFull = reader.getBoolean();
    if (reader.getBoolean()) {
      lowExpiryRunTimeNs = context.getRunTimeNs() + ANNOUNCEMENT_TIMEOUT_NS;
    }
    fullOwners.removeIf(owner -> owner.memberId() == memberId);
    Member member = state.findMember(memberId);
    if (isFull && member != null) {
      String error =
          "it adds rows or bytes, but the member at %s has reached its max_row_memory; no row changed"
              .formatted(SettingParser.formatAddress(member.address()));
      fullOwners.add(
          new FullOwner(memberId, context.getRunTimeNs() + ANNOUNCEMENT_TIMEOUT_NS, error));
    }
  }

  /** Returns whether any owner has recently been low on row memory. */
  public boolean hasLowOwner() {
    return context.getRunTimeNs() <= lowExpiryRunTimeNs;
  }

  public boolean hasFullOwner() {
    return !fullOwners.isEmpty();
  }

  /**
   * Returns why the finished {@code entry} must not be applied to {@code rows}, a replica of {@code
   * set}, or null if it may be.
   */
  public @Nullable String findRefusal(DirectBuffer entry, ReplicaRows rows, ReplicaSet set) {

    long copyGrowthBytes = 0;
    long replicaGrowthBytes = 0;
    for (int record = LogEntry.getWritesOffset(entry, 0); record < LogEntry.getLength(entry, 0); ) {
      record = RowRecord.decode(entry, record, row);
      int growthBytes = RowCharge.computeBytes(row);
      rows.read(LogEntry.getRoutingKey(entry, 0), row);
      growthBytes -= RowCharge.computeBytes(row);
      replicaGrowthBytes += growthBytes;
      copyGrowthBytes += TableFilter.isCopiedAnywhere(row.getTableId()) ? growthBytes : 0;
    }
    for (int i = fullOwners.size() - 1; i >= 0; i--) {
      FullOwner owner = fullOwners.get(i);
      if (context.getRunTimeNs() > owner.expiryRunTimeNs()) {
        fullOwners.remove(i);
      } else if (copyGrowthBytes > 0
          || (replicaGrowthBytes > 0 && set.hasMember(owner.memberId()))) {
        context.increment(Counter.ROW_MEMORY_REJECTIONS);
        return owner.error();
      }
    }
    return null;
  }
}
