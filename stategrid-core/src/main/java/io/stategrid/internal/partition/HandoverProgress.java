package io.stategrid.internal.partition;

import io.stategrid.internal.cluster.ClusterState;
import io.stategrid.internal.cluster.Member;
import io.stategrid.internal.cluster.MemberState;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;

/**
 * Tells the leaving members how far the snapshots have come that their handovers may wait for. A
 * snapshot that starts again makes no progress until it passes the furthest attempt.
 *
 * <pre>
 * LOAD_PROGRESS: partitionId u16, chunkCount i32
 * </pre>
 */
final class HandoverProgress {
  private final MemberContext context;
  private final int[] announcedChunkCounts;
  private final int[] maxChunkCounts;
  private long progressCount;

  HandoverProgress(MemberContext context) {
    this.context = context;
    maxChunkCounts = new int[context.getConfig().getPartitionCount()];
    announcedChunkCounts = maxChunkCounts.clone();
  }

  /** Returns the number of announcements that have shown progress. */
  long getProgressCount() {
    return progressCount;
  }

  void announceProgress(Partition partition, ClusterState state) {
    int partitionId = partition.getReplica().getPartitionId();
    int chunkCount = partition.getFollower().getLoadedChunkCount();
    if (chunkCount == announcedChunkCounts[partitionId]) {
      return;
    }
    announcedChunkCounts[partitionId] = chunkCount;
    for (Member member : state.members()) {
      if (member.state() == MemberState.LEAVING) {
        context
            .getWriter()
            .begin(MessageType.LOAD_PROGRESS, partitionId)
            .putInt(chunkCount)
            .send(member.memberId());
      }
    }
  }

  /** Handles LOAD_PROGRESS, after its partition id. */
  void onAnnouncement(int partitionId, MessageReader reader) {
    int chunkCount = reader.getInt();
    if (chunkCount > maxChunkCounts[partitionId]) {
      maxChunkCounts[partitionId] = chunkCount;
      progressCount++;
    }
  }
}
