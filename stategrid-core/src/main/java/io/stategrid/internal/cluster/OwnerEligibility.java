package io.stategrid.internal.cluster;

import io.stategrid.internal.catalog.Catalog;
import io.stategrid.internal.catalog.ProcessorDeclaration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which members with {@code own_partitions} become owners (I17). A processor is callable
 * only while every owner has it, so a member that lacks a <em>required</em> one is admitted as
 * {@link Ownership#INELIGIBLE}. Of each processor, the newest version that all owners have and that
 * is not retired is required.
 *
 * <p>Owners that are absent count while too few others are admitted to serve calls, so a cluster
 * that restarts remembers its processors. A cluster with no owner left, or with no partition
 * assigned, requires what at least half of its would-be owners have. So does one whose absent
 * owners are a minority that has missed the restart.
 */
final class OwnerEligibility {
  private OwnerEligibility() {}

  /**
   * Returns {@code next} with the ownership of its new and its ineligible members decided.
   *
   * @param isAwaitingRestarts whether absent owners are expected to start shortly
   */
  static ClusterState planOwnership(
      ClusterState committed, ClusterState next, boolean isAwaitingRestarts) {
    Predicate<Member> isUndecided =
        member ->
            member.ownership() != Ownership.NONE
                && member.hasCallerId()
                && (!member.ownPartitions()
                    || member.callerId() >= committed.nextCallerId()
                    || isUnassigned(next));
    if (next.members().stream().noneMatch(isUndecided)) {
      return next;
    }
    ClusterState planned = applyRequirement(findRequiredIds(committed, next), next, isUndecided);
    return hasOwner(planned) && (isAwaitingRestarts || !hasOnlyAbsentMinority(planned))
        ? planned
        : applyRequirement(findMajorityIds(next), next, isUndecided);
  }

  /** Returns why {@code member} of {@code state} is ineligible, or null if it is not. */
  static @Nullable String describeIneligibility(ClusterState state, Member member) {
    if (member.ownership() != Ownership.INELIGIBLE) {
      return null;
    }
    List<String> names =
        findMissingIds(findRequiredIds(state, state), member).stream()
            .map(state.catalog().getProcessorsById()::get)
            .map(ProcessorDeclaration::formatName)
            .toList();
    return names.isEmpty()
        ? null
        : "it has own_partitions=true, but is not an owner because it lacks the processors %s. Register them, set own_partitions=false, or run 'stategrid catalog retire' if nobody calls them"
            .formatted(names);
  }

  private static ClusterState applyRequirement(
      List<Integer> requiredIds, ClusterState state, Predicate<Member> isUndecided) {
    return state.withMembers(
        state.members().stream()
            .map(member ->
                isUndecided.test(member)
                    ? member.withOwnership(
                        findMissingIds(requiredIds, member).isEmpty()
                            ? Ownership.OWNER
                            : Ownership.INELIGIBLE)
                    : member)
            .toList());
  }

  /** Returns what the owners of {@code owned} require of the members of {@code state}. */
  private static List<Integer> findRequiredIds(ClusterState owned, ClusterState state) {
    if (!hasOwner(owned) || isUnassigned(state)) {
      return findMajorityIds(state);
    }
    List<Member> owners = owned.members().stream().filter(Member::ownPartitions).toList();
    List<Member> admitted = owners.stream().filter(Member::hasCallerId).toList();
    long admittedHostCount = admitted.stream().map(Member::hostName).distinct().count();
    List<Member> counted = admittedHostCount > owned.requiredBackups() ? admitted : owners;
    return findNewestIds(state.catalog(), counted, counted.size());
  }

  private static List<Integer> findMajorityIds(ClusterState state) {
    List<Member> candidates =
        state.members().stream()
            .filter(member -> member.ownership() != Ownership.NONE && member.hasCallerId())
            .toList();
    return findNewestIds(state.catalog(), candidates, Math.ceilDiv(candidates.size(), 2));
  }

  /** Returns each processor's newest version that at least {@code minCount} members have. */
  private static List<Integer> findNewestIds(Catalog catalog, List<Member> members, int minCount) {
    Int2IntCounterMap memberCounts = new Int2IntCounterMap(0);
    members.forEach(member -> member.processorIds().forEach(memberCounts::incrementAndGet));
    Map<String, Integer> newestIdsByName = new LinkedHashMap<>();
    catalog
        .getProcessorsById()
        .forEach((id, processor) -> {
          if (!processor.isRetired() && memberCounts.get(id) >= minCount) {
            newestIdsByName.put(processor.name(), id);
          }
        });
    return List.copyOf(newestIdsByName.values());
  }

  private static List<Integer> findMissingIds(List<Integer> requiredIds, Member member) {
    return requiredIds.stream()
        .filter(id -> Collections.binarySearch(member.processorIds(), id) < 0)
        .toList();
  }

  /** Returns whether every owner is absent, and more holders of replicas wait to become owners. */
  private static boolean hasOnlyAbsentMinority(ClusterState state) {
    List<Member> owners = state.members().stream().filter(Member::ownPartitions).toList();
    return owners.stream().noneMatch(Member::hasCallerId)
        && state.members().stream()
                .filter(
                    member -> member.ownership() == Ownership.INELIGIBLE && member.hasCallerId())
                .filter(member ->
                    state.assignments().stream().anyMatch(row -> row.hasNode(member.nodeId())))
                .count()
            > owners.size();
  }

  private static boolean hasOwner(ClusterState state) {
    return state.members().stream().anyMatch(Member::ownPartitions);
  }

  private static boolean isUnassigned(ClusterState state) {
    return state.assignments().stream().allMatch(assignment -> assignment.getNewest() == null);
  }
}
