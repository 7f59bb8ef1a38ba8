package io.stategrid.internal.cluster;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the failure domain of the members without {@code host_name}. The default name in a
 * container is the container's, and would make each one a failure domain, so the members of one
 * machine share a name. A name that an owner has set takes precedence.
 */
final class HostNames {
  private HostNames() {}

  /** Returns {@code applicant} with the name under which {@code members} know its machine. */
  static Member inheritName(Member applicant, Collection<Member> members) {
    return members.stream()
        .filter(other -> !applicant.isHostNameSet() && applicant.isOnMachineOf(other))
        .filter(other -> !other.isHostNameSet() || isNamedOwner(other))
        .findFirst()
        .map(other -> applicant.withHostName(other.hostName()))
        .orElse(applicant);
  }

  /** Returns {@code member} with the name that it must have among {@code members}. */
  static Member correctName(Member member, List<Member> members, FailureDetector detector) {
    if (member.isHostNameSet() || !member.hasCallerId()) {
      return member;
    }
    List<Member> siblings =
        members.stream()
            .filter(other -> other.hasCallerId() && member.isOnMachineOf(other))
            .toList();
    List<String> setNames =
        siblings.stream().filter(HostNames::isNamedOwner).map(Member::hostName).toList();
    if (!setNames.isEmpty()) {
      return setNames.contains(member.hostName())
          ? member
          : member.withHostName(setNames.getFirst());
    }
    List<String> defaultNames =
        siblings.stream()
            .map(sibling -> findDefaultName(sibling, detector))
            .filter(Objects::nonNull)
            .toList();
    if (defaultNames.isEmpty() || defaultNames.contains(member.hostName())) {
      return member;
    }
    // The container that gave its name to this machine may have moved to another one.
    boolean hasNameMoved =
        members.stream()
            .filter(other -> other.isRunning() && other.hostName().equals(member.hostName()))
            .anyMatch(other -> member.hostName().equals(findDefaultName(other, detector)));
    return hasNameMoved ? member.withHostName(defaultNames.getFirst()) : member;
  }

  private static boolean isNamedOwner(Member member) {
    return member.isHostNameSet() && member.ownership() != Ownership.NONE;
  }

  private static @Nullable String findDefaultName(Member member, FailureDetector detector) {
    Heartbeat heartbeat = detector.findHeartbeat(member.memberId());
    return heartbeat == null || member.isHostNameSet() ? null : heartbeat.sender().hostName();
  }
}
