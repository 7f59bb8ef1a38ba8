package io.stategrid.internal.cluster;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogMerger;
import io.stategrid.internal.catalog.Conflict;
import io.stategrid.internal.catalog.JoinRequest;
import io.stategrid.internal.consensus.Voter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes the catalog of the next state, for one term of leadership: it applies an operator's
 * change, and adds the declarations of each member that the same state admits (I17).
 */
final class CatalogPlanner {
  private final CatalogOpening opening;
  private final BiConsumer<Member, AdmissionNotice> noticeSender;

  /** The requests that {@link #catalog} includes. Most applicants of one plan declare the same. */
  private final Set<Catalog> mergedDeclarations = new HashSet<>();

  private @Nullable CatalogRequest operatorRequest;
  private Catalog catalog = Catalog.EMPTY;
  private CatalogOpening.@Nullable Obstacle obstacle;

  CatalogPlanner(long localMemberId, BiConsumer<Member, AdmissionNotice> noticeSender) {
    opening = new CatalogOpening(localMemberId);
    this.noticeSender = noticeSender;
  }

  /** Replaces the operator's pending request. The operator repeats it until it has taken effect. */
  void setOperatorRequest(CatalogRequest request) {
    operatorRequest = request;
  }

  /** Starts a plan that follows {@code committed}. */
  void beginPlan(ClusterState committed, List<Voter> voters, FailureDetector detector) {
    catalog = applyOperatorRequest(committed.catalog());
    mergedDeclarations.clear();
    obstacle = null;
    if (opening.isPending(committed, detector)) {
      CatalogOpening.Decision decision =
          opening.decideCatalog(catalog, committed, voters, detector);
      catalog = decision.catalog();
      obstacle = decision.obstacle();
    }
  }

  /**
   * Adds the declarations of the sender, which the plan must then admit. If that is not possible,
   * it tells the sender why, and returns false.
   */
  boolean tryAddDeclarations(Heartbeat heartbeat) {
    JoinRequest request = heartbeat.joinRequest();
    if (request == null) {
      return false;
    }
    Applicant applicant = new Applicant(heartbeat.sender(), request);
    if (obstacle != null) {
      return sendNotice(applicant, obstacle.refuses(applicant), obstacle.reason());
    }
    Catalog merged = catalog;
    if (!mergedDeclarations.contains(request.declarations())) {
      CatalogMerger.Result result = CatalogMerger.mergeRequest(catalog, request);
      if (result.hasConflicts()) {
        return sendNotice(applicant, true, describeRefusal(result));
      }
      merged = result.catalog();
    }
    List<Integer> undeclaredIds = applicant.findUndeclaredTableIds(merged, merged);
    if (!undeclaredIds.isEmpty()) {
      return sendNotice(
          applicant, false, applicant.describeUndeclaredTables(undeclaredIds, "the cluster"));
    }
    catalog = merged;
    if (!request.isReadmission()) {
      mergedDeclarations.add(request.declarations());
    }
    return true;
  }

  /** Returns the catalog of the current plan. */
  Catalog getCatalog() {
    return catalog;
  }

  static String describeRefusal(CatalogMerger.Result result) {
    return Conflict.describeConflicts(result.conflicts(), "this member", "the cluster's catalog");
  }

  private Catalog applyOperatorRequest(Catalog committed) {
    if (operatorRequest != null
        && operatorRequest.change() != null
        && operatorRequest.revision() == committed.getRevision()) {
      try {
        return operatorRequest.change().applyTo(committed);
      } catch (IllegalArgumentException _) {
        // The operator's client applies the change to the same catalog, and reports the error.
      }
    }
    operatorRequest = null;
    return committed;
  }

  private boolean sendNotice(Applicant applicant, boolean isRefusal, String reason) {
    Member member = applicant.member();
    noticeSender.accept(member, new AdmissionNotice(member.memberId(), isRefusal, reason));
    return false;
  }
}
