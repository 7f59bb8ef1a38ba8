package io.stategrid.internal.cluster;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.MemberProblem;
import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.CatalogMerger;
import io.stategrid.internal.catalog.Conflict;
import io.stategrid.internal.catalog.JoinRequest;
import io.stategrid.internal.logging.MemberLogger;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A member's side of its admission: what it declares, and why the coordinator refuses it, delays it
 * or does not make it an owner. Any thread may call {@link #describeObstacle}.
 */
final class Admission {
  private static final System.Logger LOGGER = MemberLogger.of(Admission.class);

  /**
   * A start of the whole cluster may need this member's vote. A refused voter therefore stays for
   * up to this long, until the others have replaced it or have learned of their own refusal.
   */
  private static final long VOTER_LINGER_NS = 2_000_000_000;

  /** A shorter wait for other members is part of an ordinary start, and is not logged. */
  private static final long LOG_DELAY_NS = 1_000_000_000;

  private final long memberId;
  private JoinRequest request;
  private boolean isAdmitted;
  private @Nullable Catalog lastCatalog;
  private @Nullable String refusal;
  private long refusalNs;
  private volatile @Nullable String waitReason;
  private volatile @Nullable String knownConflict;
  private volatile @Nullable String ineligibility;
  private @Nullable String loggedReason;
  private long reasonChangeNs;

  Admission(GridConfig config, long memberId, List<Integer> storedTableIds) {
    this.memberId = memberId;
    request = new JoinRequest(Catalog.of(config), storedTableIds, false);
    List<Conflict> conflicts = CatalogMerger.mergeRequest(Catalog.EMPTY, request).conflicts();
    if (!conflicts.isEmpty()) {
      throw new GridException(Conflict.describeConflicts(conflicts, "this member", "a catalog"));
    }
  }

  JoinRequest getRequest() {
    return request;
  }

  /** Handles a state that is committed, or that the data directory holds. */
  void onState(ClusterState state, long nowNs) {
    Member self = state.findMember(memberId);
    isAdmitted = self != null && self.hasCallerId();
    if (self != null && isAdmitted) {
      request = new JoinRequest(request.declarations(), List.of(), true);
      refusal = null;
      waitReason = null;
      knownConflict = null;
      String reason = OwnerEligibility.describeIneligibility(state, self);
      if (!Objects.equals(reason, ineligibility)) {
        ineligibility = reason;
        reasonChangeNs = nowNs;
      }
    } else if (!state.catalog().equals(lastCatalog)) {
      lastCatalog = state.catalog();
      CatalogMerger.Result result = CatalogMerger.mergeRequest(lastCatalog, request);
      knownConflict = result.hasConflicts() ? CatalogPlanner.describeRefusal(result) : null;
    }
  }

  void onNotice(AdmissionNotice notice, long nowNs) {
    if (notice.memberId() != memberId || isAdmitted || refusal != null) {
      return;
    }
    if (notice.isRefusal()) {
      refusal = notice.reason();
      refusalNs = nowNs;
    }
    if (!notice.reason().equals(waitReason)) {
      waitReason = notice.reason();
      reasonChangeNs = nowNs;
    }
  }

  /**
   * Logs a lasting obstacle, and returns why this member can never join, or null.
   *
   * @throws GridException if it has been a member, and its readmission is refused
   */
  @Nullable String pollRefusal(boolean isVoter, long nowNs) {
    String reason = isAdmitted ? ineligibility : waitReason;
    if (reason != null
        && !reason.equals(loggedReason)
        && (isAdmitted || nowNs - reasonChangeNs >= LOG_DELAY_NS)) {
      loggedReason = reason;
      LOGGER.log(
          Level.WARNING,
          "this member is " + (isAdmitted ? "admitted: " : "not admitted: ") + reason);
    }
    if (refusal == null || (isVoter && nowNs - refusalNs < VOTER_LINGER_NS)) {
      return null;
    }
    if (request.isReadmission()) {
      throw new GridException("this member has expired, and cannot be admitted again: " + refusal);
    }
    return refusal;
  }

  /** Returns what, as far as declarations go, keeps this member from joining or owning; or null. */
  @Nullable String describeObstacle() {
    String reason = waitReason;
    reason = reason != null ? reason : knownConflict;
    return reason != null ? reason : ineligibility;
  }

  void collectProblems(Consumer<MemberProblem> consumer) {
    String obstacle = waitReason;
    if (obstacle != null) {
      consumer.accept(
          MemberProblem.createFailure(
              MemberProblem.Kind.NOT_ADMITTED, "is not admitted: " + obstacle));
    }
    String reason = ineligibility;
    if (reason != null) {
      consumer.accept(MemberProblem.createWarning(MemberProblem.Kind.NOT_AN_OWNER, reason));
    }
  }
}
