package io.stategrid.internal.cluster;

import java.util.List;
import java.util.stream.IntStream;

/** Creates the members of a cluster for tests in other packages. */
public final class TestMembers {
  private TestMembers() {}

  public static List<Member> createMembers(int hostCount, int membersPerHost) {
    return IntStream.rangeClosed(1, hostCount * membersPerHost)
        .mapToObj(id -> createMember(id, id % hostCount))
        .toList();
  }

  private static Member createMember(int id, int hostIndex) {
    return new Member(
        id,
        id,
        "host-" + hostIndex,
        hostIndex,
        true,
        hostIndex,
        FakeCluster.createAddress(id),
        id,
        Ownership.OWNER,
        List.of(),
        MemberState.UP,
        0);
  }
}
