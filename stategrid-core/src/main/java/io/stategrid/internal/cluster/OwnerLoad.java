package io.stategrid.internal.cluster;

/**
 * What {@link PrimaryPolicy} knows of one owner: the weight of its primary roles, for how long it
 * has not kept up with them, and the weight at which it last had to be relieved.
 */
final class OwnerLoad {
  /** A successor's cold code and its callers' backlog saturate it for less than this. */
  private static final long RELIEF_DELAY_NS = 750_000_000;

  /** Moving the only role lowers no load, and gains only if the successor is faster. */
  private static final long LAST_RELIEF_DELAY_NS = 5_000_000_000L;

  /** The time in which an eighth of the roles leave, and in which the effect is measured. */
  private static final long RELIEF_INTERVAL_NS = 350_000_000;

  private static final int ROLES_PER_RELIEF = 8;

  /** An owner is filled only to this share of the weight that has saturated it. */
  static final double USABLE_CAPACITY_SHARE = 0.75;

  /** Compiled code, other processes and the updates' cost change, so a capacity is not final. */
  private static final double CAPACITY_DOUBLING_TIME_NS = 120e9;

  /** A capacity is forgotten when the owner has easily carried that weight for this long. */
  private static final long REFUTATION_DELAY_NS = 2_000_000_000;

  // The measurement at the start of this plan.
  private long planTimeNs;
  private int roleCount;
  private int activeRoleCount;
  private long roleWeight;
  private boolean isLight;
  private long highestCost;
  private int mostExpensivePartitionId;

  // The moves of this plan.
  private long plannedWeightChange;
  private boolean hasPlannedRemoval;
  private boolean hasPlannedRelief;

  /** The roles before the previous plan, if that has relieved this owner; otherwise 0. */
  private int countBeforeRelief;

  private long weightBeforeRelief;

  /** The time for which it has been saturated, less the time for which it has not. */
  private long saturatedNs;

  /** The weight at which it last had to be relieved, or 0. */
  private long saturatingWeight;

  private long reliefTimeNs;
  private long refutationStartNs = Long.MAX_VALUE;
  private long incidentTimeNs = Long.MIN_VALUE;

  /** Counts the previous measurement until {@code nowNs}, and discards it. */
  void beginPlan(long nowNs) {
    long elapsedNs = nowNs - planTimeNs;
    long maxNs = roleCount == 1 ? LAST_RELIEF_DELAY_NS : RELIEF_DELAY_NS;
    saturatedNs = Math.clamp(saturatedNs + (isSaturated() ? elapsedNs : -elapsedNs), 0, maxNs);
    countBeforeRelief = hasPlannedRelief ? roleCount : 0;
    weightBeforeRelief = roleWeight;
    roleCount = 0;
    activeRoleCount = 0;
    roleWeight = 0;
    isLight = false;
    highestCost = 0;
    plannedWeightChange = 0;
    hasPlannedRemoval = false;
    hasPlannedRelief = false;
  }

  void addRole(long weight) {
    roleCount++;
    roleWeight += weight;
  }

  /** Adds the report that it is saturated as the primary of a partition of a positive cost. */
  void addSaturation(int partitionId, long cost, boolean isActive) {
    activeRoleCount += isActive ? 1 : 0;
    if (cost > highestCost) {
      highestCost = cost;
      mostExpensivePartitionId = partitionId;
    }
  }

  /** Adds what one of the primaries whose backup it is reports of its {@link LoadLevel}. */
  void addLevel(boolean isReportedLight) {
    isLight |= isReportedLight;
  }

  /** Follows the addition of all roles and levels. */
  void completeMeasurement(long nowNs) {
    planTimeNs = nowNs;
    if (roleCount < countBeforeRelief) {
      saturatingWeight = weightBeforeRelief;
      reliefTimeNs = nowNs;
      recordIncident(nowNs);
      long intervalNs = RELIEF_INTERVAL_NS / Math.ceilDiv(countBeforeRelief, ROLES_PER_RELIEF);
      saturatedNs = RELIEF_DELAY_NS - intervalNs;
    }
    boolean isRefuting = isLight() && roleWeight >= saturatingWeight;
    refutationStartNs = isRefuting ? Math.min(refutationStartNs, nowNs) : Long.MAX_VALUE;
    if (refutationStartNs <= nowNs - REFUTATION_DELAY_NS) {
      saturatingWeight = 0;
    }
  }

  /** Records a pause, a symptom or a relief, which a role that returns would risk again. */
  void recordIncident(long nowNs) {
    incidentTimeNs = nowNs;
  }

  void planRemoval(long weight, boolean isRelief) {
    plannedWeightChange -= weight;
    hasPlannedRemoval = true;
    hasPlannedRelief |= isRelief;
  }

  void planAddition(long weight) {
    plannedWeightChange += weight;
  }

  /** Returns the number of its primary roles before this plan. */
  int getRoleCount() {
    return roleCount;
  }

  /** Returns how many roles take a measurable share of its time, if it is saturated. */
  int getActiveRoleCount() {
    return activeRoleCount;
  }

  /** Returns the weight of its primary roles, with the moves of this plan. */
  long getWeight() {
    return roleWeight + plannedWeightChange;
  }

  boolean isSaturated() {
    return highestCost > 0;
  }

  boolean isLight() {
    return isLight && !isSaturated();
  }

  boolean isMostExpensive(int partitionId) {
    return isSaturated() && partitionId == mostExpensivePartitionId;
  }

  boolean isReliefDue() {
    return !hasPlannedRemoval && saturatedNs >= RELIEF_DELAY_NS;
  }

  boolean isLastReliefDue() {
    return saturatedNs >= LAST_RELIEF_DELAY_NS;
  }

  boolean hasIncidentAfter(long timeNs) {
    return incidentTimeNs > timeNs;
  }

  /** Returns false if roles of {@code weight} would bring it close to an earlier saturation. */
  boolean isWithinCapacity(long weight, long nowNs) {
    if (saturatingWeight == 0) {
      return true;
    }
    double growthFactor = Math.pow(2, (nowNs - reliefTimeNs) / CAPACITY_DOUBLING_TIME_NS);
    return isLight() && weight < USABLE_CAPACITY_SHARE * growthFactor * saturatingWeight;
  }
}
