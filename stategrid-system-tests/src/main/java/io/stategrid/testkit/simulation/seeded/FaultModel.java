package io.stategrid.testkit.simulation.seeded;

import io.stategrid.testkit.simulation.SimulatedHost;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which combinations of failures may happen within one recovery, that is, between two
 * moments at which the cluster is healthy.
 *
 * <p>The grid must regain service after any number of crashes with at most one old disk or one
 * moved host, or after the loss of one host's data while no other host crashes. Only the loss or
 * move of one of two voters needs an operator. Beyond that it may stay unavailable, but it must
 * never answer wrongly, and an operator loses nothing while one host at most has lost data. The
 * exception is a rollback on two hosts, which no protocol can tell from the true state; it is never
 * injected.
 */
final class FaultModel {
  /** What a failure does to the data of a host. */
  enum Damage {
    /** A crash; the disk keeps everything. */
    NONE(false, false),
    /** The directory keeps everything, and starts at another address. */
    MOVE(false, false),
    /** The disk returns to an earlier state. */
    ROLLBACK(true, false),
    /** The member can tell that data is missing: an empty disk, or a log that was not synced. */
    LOSS(false, true),
    /** A truncated or corrupt file, which has either effect. */
    ROLLBACK_OR_LOSS(true, true);

    private final boolean isRollback;
    private final boolean isLoss;

    Damage(boolean isRollback, boolean isLoss) {
      this.isRollback = isRollback;
      this.isLoss = isLoss;
    }

    private Damage combineWith(Damage other) {
      if (this == other || other == NONE) {
        return this;
      }
      return this == NONE ? other : ROLLBACK_OR_LOSS;
    }
  }

  private final boolean mayExceedModel;
  private final boolean hasRequiredBackups;
  private Map<SimulatedHost, Damage> damageByHost = new HashMap<>();
  private boolean isServiceGuaranteed = true;

  FaultModel(boolean mayExceedModel, boolean hasRequiredBackups) {
    this.hasRequiredBackups = hasRequiredBackups;
    this.mayExceedModel = mayExceedModel;
  }

  /** Records a failure of {@code host} if it is allowed now, and returns whether it is. */
  boolean tryAddFailure(SimulatedHost host, Damage damage) {
    if (damage != Damage.NONE && !hasRequiredBackups) {
      return false; // The primary's disk may hold the only replica of an update.
    }
    Map<SimulatedHost, Damage> proposed = new HashMap<>(damageByHost);
    proposed.merge(host, damage, Damage::combineWith);
    if (proposed.values().stream().filter(each -> each.isRollback).count() > 1
        || !(mayExceedModel || isSurvivable(proposed))) {
      return false;
    }
    damageByHost = proposed;
    isServiceGuaranteed &= isSurvivable(proposed);
    return true;
  }

  /** Records that every directory moves, if that is allowed now, and returns whether it is. */
  boolean tryAddMoveOfAllHosts() {

    isServiceGuaranteed &= !mayExceedModel;
    return mayExceedModel;
  }

  /** Returns whether every acknowledged update is on some disk, so that an operator loses none. */
  boolean isDataIntact() {
    return damageByHost.values().stream().filter(each -> each.isLoss || each.isRollback).count()
        <= 1;
  }

  /** Records that an operator recovers the cluster, which must then serve again. */
  void requireService() {
    isServiceGuaranteed = true;
  }

  /** Records that {@code hosts}, which are several, have lost their data. */
  void addLosses(List<SimulatedHost> hosts) {
    hosts.forEach(host -> damageByHost.merge(host, Damage.LOSS, Damage::combineWith));
    isServiceGuaranteed &= isSurvivable(damageByHost);
  }

  /** Records a crash that has already happened. */
  void addCrash(SimulatedHost host) {
    damageByHost.putIfAbsent(host, Damage.NONE);
    isServiceGuaranteed &= isSurvivable(damageByHost);
  }

  /** Starts a new recovery period. The cluster must be healthy. */
  void reset() {
    damageByHost.clear();
    isServiceGuaranteed = true;
  }

  /** Returns whether a failure in this recovery has moved or damaged a directory. */
  boolean hasChangedDirectory() {
    return damageByHost.values().stream().anyMatch(damage -> damage != Damage.NONE);
  }

  boolean hasSeveralFailedHosts() {
    return damageByHost.size() > 1;
  }

  boolean isServiceGuaranteed() {
    return isServiceGuaranteed;
  }

  private static boolean isSurvivable(Map<SimulatedHost, Damage> damageByHost) {
    Collection<Damage> damages = damageByHost.values();
    boolean hasMoveAndOtherDamage =
        damages.contains(Damage.MOVE)
            && damages.stream().filter(each -> each != Damage.NONE).count() > 1;
    return damages.size() <= 1
        || (damages.stream().noneMatch(each -> each.isLoss) && !hasMoveAndOtherDamage);
  }
}
