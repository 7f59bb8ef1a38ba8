package io.stategrid.scenario.fault;

import io.stategrid.scenario.definition.Fault.Action;
import io.stategrid.scenario.fault.FaultPlan.Occurrence;
import java.util.Collections;
import java.util.List;

/** An occurrence that has started: whom it hit, and when the backups were complete again. */
public final class AppliedFault {
  /** A change of a replica set later than this after a fault's end is not caused by that fault. */
  private static final long REACTION_TIMEOUT_NS = 1_000_000_000L;

  private final Occurrence occurrence;
  private final List<Integer> hitProcesses;
  private final long startNs;
  private final long epochSumAtStart;
  private final boolean hitsReplica;

  /** Such a fault needs a new epoch, however long a cluster without a quorum shows the old one. */
  private final boolean stopsReplica;

  private boolean hasChangedReplicas;
  private long backupsRestoredNs;

  AppliedFault(Occurrence occurrence, List<Integer> hitProcesses, long startNs, ClusterView view) {
    this.occurrence = occurrence;
    this.hitProcesses = hitProcesses;
    this.startNs = startNs;
    epochSumAtStart = view.epochSum();
    hitsReplica = !Collections.disjoint(hitProcesses, view.replicaProcesses());
    Action action = occurrence.fault().action();
    stopsReplica = hitsReplica && (action == Action.KILL || action == Action.LEAVE);
    backupsRestoredNs = stopsReplica ? -1 : startNs;
  }

  public Occurrence getOccurrence() {
    return occurrence;
  }

  public List<Integer> getHitProcesses() {
    return hitProcesses;
  }

  /** Returns when the fault really started, from the start of the first phase. */
  public long getStartNs() {
    return startNs;
  }

  /** Returns when the fault is undone; its start if it never is. */
  public long getEndNs() {
    return startNs + occurrence.endNs() - occurrence.startNs();
  }

  /**
   * Returns when every partition had all its backups again: the fault's start if none lost one, or
   * -1 if some still lack one.
   */
  public long getBackupsRestoredNs() {
    return backupsRestoredNs;
  }

  void observeView(ClusterView view, long nowNs) {
    if (hitsReplica
        && !hasChangedReplicas
        && (stopsReplica || nowNs < getEndNs() + REACTION_TIMEOUT_NS)
        && (!view.hasAllBackups() || view.epochSum() > epochSumAtStart)) {
      hasChangedReplicas = true;
      backupsRestoredNs = -1;
    }
    if (hasChangedReplicas && backupsRestoredNs < 0 && view.hasAllBackups()) {
      backupsRestoredNs = nowNs;
    }
  }
}
