package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HostNamesTest {
  private final FailureDetector detector = new FailureDetector(0, 0);
  private final List<Member> members = new ArrayList<>();
  private int nextId = 1;

  @Test
  void processesOfOneMachineAreOneHostUnlessBothSetTheirNames() {
    GridConfig.Builder builder = GridConfig.builder().setDataDirectory(Path.of("data"));
    Member unnamed = Member.createLocal(builder.build(), 1, 1, 1);
    Member first = Member.createLocal(builder.setHostName("a").build(), 2, 2, 2);
    Member second = Member.createLocal(builder.setHostName("b").build(), 3, 3, 3);

    assertTrue(unnamed.isOnHostOf(first));
    assertFalse(first.isOnHostOf(second));
  }

  @Test
  void containersTakeTheNameOfTheFirstOnTheirMachine() {
    admitMember("first", 7, false, Ownership.OWNER);
    admitMember("second", 7, false, Ownership.OWNER);
    admitMember("third", 9, false, Ownership.OWNER);
    assertNames("first", "first", "third");

    members.removeFirst();
    assertNames("first", "third");
  }

  @Test
  void nameOfOwnerAppliesToItsMachineInEitherOrderOfJoins() {
    admitMember("earlier", 7, false, Ownership.OWNER);
    admitMember("h1", 7, true, Ownership.OWNER);
    admitMember("later", 7, false, Ownership.OWNER);
    admitMember("h2", 7, true, Ownership.OWNER);

    assertNames("h1", "h1", "h1", "h2");
  }

  @Test
  void nameOfCommandAppliesToNoOtherProcess() {
    admitMember("command", 7, true, Ownership.NONE);
    admitMember("pod", 7, false, Ownership.OWNER);

    assertNames("command", "pod");
  }

  @Test
  void machineGivesUpTheNameOfContainerThatHasMoved() {
    admitMember("pod-1", 7, false, Ownership.OWNER);
    admitMember("pod-2", 7, false, Ownership.OWNER);
    admitMember("pod-3", 7, false, Ownership.OWNER);
    members.removeFirst();
    admitMember("pod-1", 9, false, Ownership.OWNER);

    assertNames("pod-2", "pod-2", "pod-1");
  }

  private void admitMember(String name, long machineId, boolean isNameSet, Ownership ownership) {
    int id = nextId++;
    Member sender =
        new Member(
            id,
            id,
            name,
            machineId,
            isNameSet,
            id,
            FakeCluster.createAddress(id),
            id,
            ownership,
            List.of(),
            MemberState.UP,
            0);
    detector.addHeartbeat(
        new Heartbeat(
            sender, 1, 1, 1, 1, Lineage.EMPTY.getHead(), 0, 0, 0, 0, List.of(), null, null),
        0);
    members.add(HostNames.inheritName(sender, members));
  }

  private void assertNames(String... expected) {
    List<Member> current = List.copyOf(members);
    members.replaceAll(member -> HostNames.correctName(member, current, detector));
    assertEquals(List.of(expected), members.stream().map(Member::hostName).toList());
  }
}
