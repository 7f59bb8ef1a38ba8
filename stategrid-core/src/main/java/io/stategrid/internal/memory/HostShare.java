package io.stategrid.internal.memory;

import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.platform.MachineMemory;
import io.stategrid.internal.platform.MachineMemory.Cgroup;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.protocol.MessageWriter;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/**
 * Divides the budget for rows of a host, or of one of its cgroups, among the members in it. Each
 * keeps what it uses, and gets an equal part of the rest, so a process that joins takes nothing
 * that another one needs.
 *
 * <pre>
 * ROW_USAGE: rowBytes i64, processId i64, overheadBytes i64, and to the end cgroupId i64
 * </pre>
 */
final class HostShare {
  /** The id of the cgroup that contains every member of the host. No inode has it. */
  static final long WHOLE_HOST = 0;

  private static final long REPEAT_INTERVAL_NS = 1_000_000_000;

  /** Another member of this host. */
  private static final class Neighbor {
    final long memberId;
    final LongArrayList cgroupIds = new LongArrayList();
    boolean isOlder;
    long rowBytes;
    long processId;
    long overheadBytes;

    Neighbor(long memberId) {
      this.memberId = memberId;
    }

    boolean isIn(long cgroupId) {
      return cgroupId == WHOLE_HOST || cgroupIds.containsLong(cgroupId);
    }
  }

  private final MemberContext context;
  private final MachineMemory machine;
  private final LongHashSet countedProcessIds = new LongHashSet();
  private Neighbor[] neighbors = {};
  private long sentBytes;
  private long sendTimeNs;

  HostShare(MemberContext context, MachineMemory machine) {
    this.machine = machine;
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
        neighbor.cgroupIds.clear();
        while (reader.getRemainingLength() > 0) {
          neighbor.cgroupIds.addLong(reader.getLong());
        }
      }
    }
  }

  /** Returns what the other processes of the members in {@code cgroupId} use besides rows. */
  long sumNeighborOverheadBytes(long cgroupId) {
    countedProcessIds.clear();
    countedProcessIds.add(machine.getProcessId());
    long sumBytes = 0;
    for (Neighbor neighbor : neighbors) {
      sumBytes +=
          neighbor.isIn(cgroupId) && countedProcessIds.add(neighbor.processId)
              ? neighbor.overheadBytes
              : 0;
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
        MessageWriter writer =
            context
                .getWriter()
                .begin(MessageType.ROW_USAGE)
                .putLong(rowBytes)
                .putLong(machine.getProcessId())
                .putLong(overheadBytes);
        List<Cgroup> cgroups = machine.getCgroups();
        for (int index = 0; index < cgroups.size(); index++) {
          writer.putLong(cgroups.get(index).id());
        }
        writer.send(neighbor.memberId);
      }
    }
  }

  /**
   * Returns the limit for this member's {@code rowBytes}, of which it holds {@code heldBytes}, and
   * reads the rest from a sibling's copy. Beyond {@code budgetBytes}, all limits shrink alike.
   */
  long computeShare(long cgroupId, long budgetBytes, long heldBytes, long rowBytes) {
    long totalBytes = heldBytes;
    int memberCount = 1;
    for (Neighbor neighbor : neighbors) {
      if (neighbor.isIn(cgroupId)) {
        totalBytes += neighbor.rowBytes;
        memberCount++;
      }
    }
    return totalBytes <= budgetBytes || memberCount == 1
        ? rowBytes + (budgetBytes - totalBytes) / memberCount
        : Math.max(1, (long) ((double) budgetBytes * rowBytes / totalBytes));
  }

  /** Returns the rows of the members in {@code cgroupId} that were admitted before this one. */
  long sumOlderRowBytes(long cgroupId) {
    long sumBytes = 0;
    for (Neighbor neighbor : neighbors) {
      sumBytes += neighbor.isOlder && neighbor.isIn(cgroupId) ? neighbor.rowBytes : 0;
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
