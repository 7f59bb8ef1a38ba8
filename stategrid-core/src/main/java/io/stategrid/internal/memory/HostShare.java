package io.stategrid.internal.memory;

import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import java.util.Arrays;
import org.agrona.collections.LongHashSet;

/**
 * Divides a host's budget for rows among its members. Each keeps what it uses, and gets an equal
 * part of the rest, so a process that joins takes nothing that another one needs.
 *
 * <pre>
 * ROW_USAGE: rowBytes i64, processId i64, overheadBytes i64
 * </pre>
 */
final class HostShare {
  private static final long REPEAT_INTERVAL_NS = 1_000_000_000;

  /** Another member of this host. */
  private static final class Neighbor {
    final long memberId;
    boolean isOlder;
    long rowBytes;
    long processId;
    long overheadBytes;

    Neighbor(long memberId) {
      this.memberId = memberId;
    }
  }

  private final MemberContext context;
  private final long processId;
  private final LongHashSet countedProcessIds = new LongHashSet();
  private Neighbor[] neighbors = {};
  private long sentBytes;
  private long sendTimeNs;

  HostShare(MemberContext context, long processId) {
    this.processId = processId;
    this.context = context;
  }

  void onClusterState(ClusterState state) {
    // A container is admitted under the name of its machine, which need not be the configured one.
    Member self = state.findMember(context.getMemberId());
    if (self != null) {
      neighbors =
          state.members().stream()
              .filter(member ->
                  member.isRunning()
                      && member.hostName().equals(self.hostName())
                      && member.memberId() != self.memberId())
              .map(member -> findNeighbor(member, self))
              .toArray(Neighbor[]::new);
    }
  }

  /** Handles ROW_USAGE. */
  void onUsage(long memberId, MessageReader reader) {
    long rowBytes = readByteCount(reader);
    long senderProcessId = reader.getLong();
    long overheadBytes = readByteCount(reader);
    for (Neighbor neighbor : neighbors) {
      if (neighbor.memberId == memberId) {
        neighbor.rowBytes = rowBytes;
        neighbor.processId = senderProcessId;
        neighbor.overheadBytes = overheadBytes;
      }
    }
  }

  /** Returns what the other processes of this host's members use besides rows. */
  long sumNeighborOverheadBytes() {
    countedProcessIds.clear();
    countedProcessIds.add(processId);
    long sumBytes = 0;
    for (Neighbor neighbor : neighbors) {
      sumBytes += countedProcessIds.add(neighbor.processId) ? neighbor.overheadBytes : 0;
    }
    return sumBytes;
  }

  void announceUsage(long rowBytes, long overheadBytes) {
    long intervalNs =
        rowBytes == sentBytes ? REPEAT_INTERVAL_NS : RowMemoryMonitor.ANNOUNCEMENT_INTERVAL_NS;
    if (context.getNowNs() - sendTimeNs >= intervalNs) {
      sendTimeNs = context.getNowNs();
      sentBytes = rowBytes;
      for (Neighbor neighbor : neighbors) {
        context
            .getWriter()
            .begin(MessageType.ROW_USAGE)
            .putLong(rowBytes)
            .putLong(processId)
            .putLong(overheadBytes)
            .send(neighbor.memberId);
      }
    }
  }

  /**
   * Returns the limit for this member's {@code rowBytes}, of which it holds {@code heldBytes}, and
   * reads the rest from a sibling's copy. Beyond {@code budgetBytes}, all limits shrink alike.
   */
  long computeShare(long budgetBytes, long heldBytes, long rowBytes) {
    long totalBytes = heldBytes;
    for (Neighbor neighbor : neighbors) {
      totalBytes += neighbor.rowBytes;
    }
    return totalBytes <= budgetBytes || neighbors.length == 0
        ? rowBytes + (budgetBytes - totalBytes) / (neighbors.length + 1)
        : Math.max(1, (long) ((double) budgetBytes * rowBytes / totalBytes));
  }

  /** Returns the rows of the members of this host that were admitted before this one. */
  long sumOlderRowBytes() {
    long sumBytes = 0;
    for (Neighbor neighbor : neighbors) {
      sumBytes += neighbor.isOlder ? neighbor.rowBytes : 0;
    }
    return sumBytes;
  }

  private static long readByteCount(MessageReader reader) {
    return Math.clamp(reader.getLong(), 0, Long.MAX_VALUE >> Short.SIZE);
  }

  private Neighbor findNeighbor(Member member, Member self) {
    Neighbor neighbor =
        Arrays.stream(neighbors)
            .filter(known -> known.memberId == member.memberId())
            .findFirst()
            .orElseGet(() -> new Neighbor(member.memberId()));
    neighbor.isOlder = member.callerId() < self.callerId();
    return neighbor;
  }
}
