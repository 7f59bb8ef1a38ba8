package io.stategrid;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest ownership epoch of one partition.
 *
 * @param partitionId from 0 to the partition count minus 1
 * @param epoch rises with each change of the replica set; 0 before the first assignment
 * @param primaryMemberId the member that orders the updates; 0 before the first assignment
 * @param backupMemberIds the members that hold backups
 * @param isActive whether the primary has completed its takeover of this epoch
 * @param hasAllBackups whether it is active with as many backups as the hosts allow, all of which
 *     run and have loaded their replicas
 * @param unavailableReason why the partition waits for a host or an operator, or null
 */
public record PartitionInfo(
    int partitionId,
    int epoch,
    long primaryMemberId,
    List<Long> backupMemberIds,
    boolean isActive,
    boolean hasAllBackups,
    @Nullable String unavailableReason) {

  /** Copies {@code backupMemberIds}. */
  public PartitionInfo {
    backupMemberIds = List.copyOf(backupMemberIds);
  }
}
