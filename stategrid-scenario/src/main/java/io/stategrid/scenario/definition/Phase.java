package io.stategrid.scenario.definition;

import java.io.Serializable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One interval of constant open-loop load. Rates are for the whole cluster.
 *
 * @param updatesPerSecond includes the updates of the hot keys
 * @param rotateKeysEveryNs interval at which the Zipf ranks are permuted again; 0 for never
 * @param markFanout the most books in which one tick marks its instrument
 * @param readAfterWrite share of acknowledged updates whose key is read at once
 * @param duplicateFills share of fills that are submitted again with the same execution id
 * @param markTimeoutNs how late a mark may be before its process drops it; 0 for the usual limit
 * @param allocation the garbage that each process produces beside its load
 * @param hasBlockingUpdates whether one more thread makes blocking updates, one after the other
 * @param readBatchLength the most due reads that are made in one call
 * @param usesRowHandles whether single reads of hot keys use row handles
 * @param orders come on top of the updates
 */
public record Phase(
    long durationNs,
    boolean isWarmup,
    double updatesPerSecond,
    double readsPerSecond,
    UpdateMix updateMix,
    ReadMix readMix,
    double updateSkew,
    double readSkew,
    double processSkew,
    long rotateKeysEveryNs,
    List<HotKey> hotKeys,
    @Nullable Burst burst,
    int markFanout,
    double readAfterWrite,
    double duplicateFills,
    long markTimeoutNs,
    @Nullable Allocation allocation,
    boolean hasBlockingUpdates,
    int readBatchLength,
    boolean usesRowHandles,
    Orders orders)
    implements Serializable {

  /** Returns this phase with every rate times {@code factor}, and the given duration and flag. */
  public Phase scaleLoad(double factor, long newDurationNs, boolean isNewWarmup) {
    return new Phase(
        newDurationNs,
        isNewWarmup,
        updatesPerSecond * factor,
        readsPerSecond * factor,
        updateMix,
        readMix,
        updateSkew,
        readSkew,
        processSkew,
        rotateKeysEveryNs,
        hotKeys.stream()
            .map(key -> new HotKey(key.updatesPerSecond() * factor, key.readShare()))
            .toList(),
        burst,
        markFanout,
        readAfterWrite,
        duplicateFills,
        markTimeoutNs,
        allocation,
        hasBlockingUpdates,
        readBatchLength,
        usesRowHandles,
        new Orders(
            orders.perSecond() * factor,
            orders.gatewaysPerBook(),
            orders.fillShare(),
            orders.lifetimeNs()));
  }

  /** Pre-trade checks. After its lifetime, an accepted order is filled or canceled. */
  public record Orders(double perSecond, int gatewaysPerBook, double fillShare, long lifetimeNs)
      implements Serializable {}

  /** The rate at which a process allocates objects, and the size of those that it keeps alive. */
  public record Allocation(int mibPerSecond, int retainedMib) implements Serializable {}

  /** Shares of the updates that do not go to a hot key; they sum to 1. */
  public record UpdateMix(double mark, double fill, double reserve) implements Serializable {}

  /** Shares of the reads that do not go to a hot key; they sum to 1. */
  public record ReadMix(double position, double limit, double bookSnapshot)
      implements Serializable {}

  /** One position that all processes update by fills, and that gets a share of all reads. */
  public record HotKey(double updatesPerSecond, double readShare) implements Serializable {}

  /** The updates of each period arrive in its first {@code duty} fraction. */
  public record Burst(long periodNs, double duty) implements Serializable {}
}
