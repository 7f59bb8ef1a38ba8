package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.cluster.FakeCluster.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reports what real replicas would, but reads reachability from the cluster instead of messages.
 */
final class FakeDataPlane implements DataPlane {
  private static final int LEASE_MS = 50;
  private static final int UNREACHABLE_MS = 75;
  private static final int FIRST_CONTACT_MS = 150;

  /** This member's part in the newest epoch of one partition. */
  private static final class Role {
    final int partitionId;
    final ReplicaSet set;
    final int startMs;
    final Map<Long, Integer> contactTimesMs = new HashMap<>();
    final Map<Long, Integer> readyTimesMs = new HashMap<>();
    int expiryMs;
    boolean isOpen;

    Role(int partitionId, ReplicaSet set, int startMs) {
      this.partitionId = partitionId;
      this.set = set;
      this.startMs = startMs;
      expiryMs = startMs + FIRST_CONTACT_MS;
    }
  }

  private final FakeCluster cluster;
  private final Node process;
  private Map<Integer, Role> roles = Map.of();
  private int admissionMs;
  private int healthyMs;
  ClusterState state;

  FakeDataPlane(FakeCluster cluster, Node process) {
    this.cluster = cluster;
    this.process = process;
  }

  boolean isServing(int partitionId) {
    Role role = roles.get(partitionId);
    return role != null && role.isOpen && hasRequiredBackups(role.set);
  }

  @Override
  public void onClusterState(ClusterState newState) {
    assertTrue(state == null || newState.version() > state.version(), "versions must rise");
    cluster.checkState(newState);
    admissionMs = state == null ? process.activeMs : admissionMs;
    state = newState;
    Map<Integer, Role> newRoles = new HashMap<>();
    for (int partitionId = 0; partitionId < state.assignments().size(); partitionId++) {
      ReplicaSet newest = state.assignments().get(partitionId).getNewest();
      if (newest != null && newest.hasMember(process.memberId)) {
        Role role = roles.get(partitionId);
        newRoles.put(
            partitionId,
            role != null && role.set.equals(newest)
                ? role
                : new Role(partitionId, newest, process.activeMs));
      }
    }
    roles = newRoles;
  }

  @Override
  public List<Integer> findIncompletePartitionIds() {
    return List.of();
  }

  @Override
  public boolean isReady() {
    return state != null
        && process.activeMs >= admissionMs + process.joinDurationMs
        && state.assignments().stream()
            .allMatch(
                row -> row.active() != null && isReachable(row.active().primary().memberId()));
  }

  @Override
  public List<Integer> findStoredTableIds() {
    return process.storedTableIds;
  }

  @Override
  public void collectReports(ReportSink sink) {
    for (int partitionId = 0;
        state != null && partitionId < state.assignments().size();
        partitionId++) {
      ReplicaSet active = state.assignments().get(partitionId).active();
      if (cluster.sealedSets.contains(active)
          && !active.hasMember(process.memberId)
          && state.assignments().get(partitionId).hasNode(process.nodeId)) {
        sink.addReport(ReportKind.LOG_END, partitionId, active.epoch(), 1, 0);
      }
      if (active != null && active.primary().memberId() == process.silentMemberId) {
        sink.addReport(ReportKind.FRAMES_MISSING, partitionId, 0, 0, 0);
      }
    }
    Symptom.STALLS.addReport(sink, process.stallPercent);
    Symptom.SAVE_DELAY.addReport(sink, process.hasLateSaves ? 400 : process.saveSpikeMs);
    if (process.isStorageStalled) {
      sink.addReport(
          ReportKind.STORAGE_STALLED, 0, 0, 0, (process.activeMs - healthyMs) * 1_000_000L);
    } else {
      healthyMs = process.activeMs;
    }
    for (Role role : roles.values()) {
      if (role.set.primary().memberId() == process.memberId) {
        collectPrimaryReports(role, state.assignments().get(role.partitionId), sink);
        continue;
      }
      Node primary = cluster.findScheduled(role.set.primary().memberId());
      Role primaryRole = primary == null ? null : primary.dataPlane.roles.get(role.partitionId);
      if (primaryRole != null
          && primaryRole.set.equals(role.set)
          && cluster.canSend(primary, process)) {
        role.expiryMs = process.activeMs + LEASE_MS;
      } else if (process.activeMs > role.expiryMs) {
        sink.addReport(ReportKind.PRIMARY_EXPIRED, role.partitionId, role.set.epoch(), 0, 0);
      }
    }
  }

  private void collectPrimaryReports(Role role, Assignment assignment, ReportSink sink) {
    int partitionId = role.partitionId;
    int epoch = role.set.epoch();
    int nowMs = process.activeMs;
    if (!role.isOpen && !role.set.acceptLoss() && !isFenced(assignment)) {
      sink.addReport(
          nowMs - role.startMs > 100 ? ReportKind.UNPROVEN : ReportKind.RECOVERING,
          partitionId,
          epoch,
          1,
          7);
      return;
    }
    role.isOpen |= nowMs > role.startMs && hasRequiredBackups(role.set);
    List<ReplicaId> followers = new ArrayList<>(role.set.backups());
    followers.addAll(assignment.learners());
    for (ReplicaId follower : followers) {
      long memberId = follower.memberId();
      if (isReachable(memberId)) {
        role.contactTimesMs.put(memberId, nowMs);
        int copyMs =
            role.set.hasBackup(memberId) ? 0 : cluster.findScheduled(memberId).snapshotDurationMs;
        if (nowMs >= role.readyTimesMs.computeIfAbsent(memberId, _ -> nowMs + copyMs)) {
          sink.addReport(
              ReportKind.LEARNER_READY,
              partitionId,
              epoch,
              memberId,
              cluster.findScheduled(memberId).dataPlane.getLoadLevel());
        }
      } else if (nowMs - role.contactTimesMs.computeIfAbsent(memberId, _ -> nowMs)
          > UNREACHABLE_MS) {
        sink.addReport(ReportKind.BACKUP_UNREACHABLE, partitionId, epoch, memberId, 0);
      }
    }
    if (role.isOpen && !assignment.proposed().isEmpty()) {
      sink.addReport(ReportKind.OPENED, partitionId, epoch, 0, 0);
    } else if (role.isOpen && state.isStopping()) {
      cluster.sealedSets.add(role.set);
      sink.addReport(ReportKind.SEALED, partitionId, epoch, 0, 0);
    } else if (role.isOpen) {
      sink.addReport(ReportKind.LOAD, partitionId, epoch, 0, getLoad(role));
      if (computeUtilization() > 1) {
        // Executing requests is a third of an agent's work.
        long permille = 333L * getLoad(role) / process.capacity;
        sink.addReport(ReportKind.SATURATED, partitionId, epoch, 0, permille);
      }
    }
  }

  private byte getLoadLevel() {
    if (process.hasSlowDisk) {
      return LoadLevel.SLOW_DISK;
    }
    if (process.isCongested) {
      return LoadLevel.CONGESTED;
    }
    return process.isBusy || computeUtilization() > 0.8 ? LoadLevel.BUSY : LoadLevel.LIGHT;
  }

  private int getLoad(Role role) {
    return cluster.loads.getOrDefault(role.partitionId, 1_000);
  }

  private double computeUtilization() {
    if (process.capacity == Integer.MAX_VALUE) {
      return 0;
    }
    return roles.values().stream()
        .filter(role -> role.set.primary().memberId() == process.memberId)
        .mapToDouble(role -> (double) getLoad(role) / process.capacity)
        .sum();
  }

  private boolean isFenced(Assignment assignment) {
    return assignment.getSets().stream().allMatch(this::isFenced);
  }

  private boolean isFenced(ReplicaSet set) {
    long restartedCount =
        set.getReplicas().stream()
            .map(replica -> state.findHolder(replica.nodeId()))
            .filter(member -> member != null && isReachable(member.memberId()))
            .count();
    return isReachable(set.primary().memberId())
        || countReachable(set.backups()) >= set.getFenceQuorumSize()
        || restartedCount >= (cluster.sealedSets.contains(set) ? 1 : set.backups().size() + 1);
  }

  private boolean hasRequiredBackups(ReplicaSet set) {
    return countReachable(set.backups()) >= set.requiredAcks();
  }

  private long countReachable(List<ReplicaId> replicas) {
    return replicas.stream().filter(replica -> isReachable(replica.memberId())).count();
  }

  private boolean isReachable(long memberId) {
    Node other = cluster.findScheduled(memberId);
    return other != null && cluster.canSend(process, other) && cluster.canSend(other, process);
  }
}
