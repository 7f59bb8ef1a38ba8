package io.stategrid.internal.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.stategrid.GridConfig;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MemberTest {
  @Test
  void onlyDefaultHostNameCarriesTheMachineId() {
    GridConfig.Builder builder =
        GridConfig.builder().setDataDirectory(Path.of("data")).build().toBuilder();
    assertNotEquals(0, Member.createLocal(builder.build(), 1, 1, 1).machineId());
    assertEquals(0, Member.createLocal(builder.setHostName("a").build(), 1, 1, 1).machineId());
  }

  @Test
  void takesTheHostNameOnlyOfMemberWithTheSameMachineId() {
    List<Member> members = List.of(createMember("named", 0), createMember("first", 7));

    assertEquals("first", createMember("second", 7).withHostNameOfMachine(members).hostName());
    assertEquals("second", createMember("second", 9).withHostNameOfMachine(members).hostName());
    assertEquals("second", createMember("second", 0).withHostNameOfMachine(members).hostName());
  }

  private static Member createMember(String hostName, long machineId) {
    return new Member(
        1,
        1,
        hostName,
        machineId,
        1,
        FakeCluster.createAddress(0),
        1,
        Ownership.OWNER,
        List.of(),
        MemberState.UP,
        0);
  }
}
