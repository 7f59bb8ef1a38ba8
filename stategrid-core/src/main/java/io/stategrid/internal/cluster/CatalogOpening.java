package io.stategrid.internal.cluster;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogMerger;
import io.stategrid.internal.catalog.Conflict;
import io.stategrid.internal.consensus.Voter;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides the catalog with which a cluster admits its first members: when it is new, when all of
 * them restart, and when its directories hold no catalog. Only then can a cluster-wide setting
 * change.
 *
 * <p>No single process may decide that, or one wrong configuration would have all others refused.
 * The <em>deciders</em> are the voters and the holders of replicas. A first catalog, or a change,
 * needs the agreement of all of them.
 */
final class CatalogOpening {
  /** The catalog of the plan, and what keeps the plan from admitting anybody, if anything. */
  record Decision(Catalog catalog, @Nullable Obstacle obstacle) {}

  /** Why nobody is admitted. The applicants in {@code refused} exit, and the others wait. */
  record Obstacle(String reason, List<Applicant> refused) {
    boolean refuses(Applicant applicant) {
      return refused.contains(applicant);
    }
  }

  /** A host may be lost, so an absent decider is awaited until none has appeared for this long. */
  private static final long QUIET_PERIOD_NS = 3_000_000_000L;

  private final long localMemberId;
  private final Set<Long> seenNodeIds = new HashSet<>();
  private long lastArrivalNs;

  CatalogOpening(long localMemberId) {
    this.localMemberId = localMemberId;
  }

  /** Returns whether no admitted member of {@code state} is known to run. */
  boolean isPending(ClusterState state, FailureDetector detector) {
    return isUnused(state)
        || state.members().stream()
            .filter(Member::hasCallerId)
            .map(Member::memberId)
            .noneMatch(memberId -> memberId == localMemberId || detector.wasHeard(memberId));
  }

  Decision decideCatalog(
      Catalog catalog, ClusterState state, List<Voter> voters, FailureDetector detector) {
    Set<Long> absentNodeIds = new HashSet<>();
    voters.forEach(voter -> absentNodeIds.add(voter.nodeId()));
    for (Assignment assignment : state.assignments()) {
      assignment.getSetReplicas().forEach(replica -> absentNodeIds.add(replica.nodeId()));
    }
    List<Applicant> deciders = findDeciders(absentNodeIds, detector);
    for (Applicant decider : deciders) {
      absentNodeIds.removeIf(decider.member()::answersFor);
      if (seenNodeIds.add(decider.member().nodeId())) {
        lastArrivalNs = detector.getTimeNs();
      }
    }
    Decision postponed =
        createObstacle(
            catalog,
            "waiting for the declarations of %d more voters or owners"
                .formatted(absentNodeIds.size()),
            List.of());
    if (deciders.isEmpty()) {
      return postponed;
    }
    Decision decision =
        catalog.isEstablished()
            ? decideSettings(catalog, deciders)
            : decideFirstCatalog(catalog, deciders);
    if (decision.catalog().equals(catalog)) {
      return decision;
    }
    if (!isUnused(state)) {
      return createObstacle(
          catalog, "waiting for the members with the previous settings to expire", List.of());
    }
    if (!absentNodeIds.isEmpty()
        && catalog.isEstablished()
        && !decision.catalog().getSettings().equals(catalog.getSettings())) {
      return createObstacle(
          catalog,
          "changing settings=%s to %s needs the declarations of %d more voters or owners. Start them or, if they are lost, start once with the previous values"
              .formatted(
                  catalog.getSettings(), decision.catalog().getSettings(), absentNodeIds.size()),
          List.of());
    }
    boolean isComplete =
        absentNodeIds.isEmpty() || detector.getTimeNs() - lastArrivalNs >= QUIET_PERIOD_NS;
    return isComplete ? decision : postponed;
  }

  /** Returns whether no member of {@code state} can still rely on its catalog's settings. */
  private static boolean isUnused(ClusterState state) {
    return !state.catalog().isEstablished()
        || state.isStopping()
        || state.members().stream().noneMatch(Member::hasCallerId);
  }

  /** Returns the newest applicant of each directory that is a decider. */
  private List<Applicant> findDeciders(Set<Long> nodeIds, FailureDetector detector) {
    Map<Long, Applicant> decidersByNodeId = new LinkedHashMap<>();
    for (Heartbeat heartbeat : detector.getFreshHeartbeats()) {
      Member sender = heartbeat.sender();
      if (heartbeat.joinRequest() != null
          && !heartbeat.hasFlag(Heartbeat.LEAVING | Heartbeat.NEVER_ANSWERED)
          && (nodeIds.stream().anyMatch(sender::answersFor)
              || sender.memberId() == localMemberId)) {
        decidersByNodeId.put(sender.nodeId(), new Applicant(sender, heartbeat.joinRequest()));
      }
    }
    return List.copyOf(decidersByNodeId.values());
  }

  /** Adopts changed settings if every decider is then admitted. Otherwise nothing changes. */
  private static Decision decideSettings(Catalog catalog, List<Applicant> deciders) {
    Catalog changed =
        CatalogMerger.adoptSettings(catalog, deciders.getFirst().request().declarations());
    // A member that is readmitted declares what it started with, and is not checked against it.
    boolean isAgreed =
        !changed.equals(catalog)
            && deciders.stream().noneMatch(decider -> decider.request().isReadmission())
            && deciders.stream()
                .noneMatch(decider ->
                    CatalogMerger.mergeRequest(changed, decider.request()).hasConflicts());
    return new Decision(isAgreed ? changed : catalog, null);
  }

  /** Nothing tells which of two conflicting deciders is right, so all of them are refused. */
  private static Decision decideFirstCatalog(Catalog empty, List<Applicant> deciders) {
    Catalog merged = empty;
    for (Applicant decider : deciders) {
      CatalogMerger.Result result = CatalogMerger.mergeRequest(merged, decider.request());
      if (result.hasConflicts()) {
        return createObstacle(empty, describeConflict(decider, deciders, result), deciders);
      }
      merged = result.catalog();
    }
    for (Applicant holder : deciders) {
      for (Applicant owner : deciders) {
        List<Integer> tableIds =
            holder.findUndeclaredTableIds(owner.request().declarations(), empty);
        if (owner.member().ownPartitions() && !tableIds.isEmpty()) {
          return createObstacle(
              empty,
              holder.describeUndeclaredTables(
                  tableIds, owner.equals(holder) ? "it" : owner.formatName()),
              List.of());
        }
      }
    }
    return new Decision(merged, null);
  }

  private static String describeConflict(
      Applicant decider, List<Applicant> deciders, CatalogMerger.Result result) {
    String otherName =
        deciders.stream()
            .filter(other ->
                CatalogMerger.mergeRequest(other.request().declarations(), decider.request())
                    .hasConflicts())
            .map(Applicant::formatName)
            .findFirst()
            .orElse("the catalog");
    return "the first catalog needs the same declarations on all voters and owners:\n"
        + Conflict.describeConflicts(result.conflicts(), decider.formatName(), otherName);
  }

  private static Decision createObstacle(Catalog catalog, String reason, List<Applicant> refused) {
    return new Decision(catalog, new Obstacle(reason, refused));
  }
}
