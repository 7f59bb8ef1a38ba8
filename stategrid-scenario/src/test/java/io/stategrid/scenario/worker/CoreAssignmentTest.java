package io.stategrid.scenario.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import org.junit.jupiter.api.Test;

class CoreAssignmentTest {
  @Test
  void separatesAgentAndLoadThreadWithTwoCoresPerProcessAndTwoMore() {
    assertEquals(new CoreAssignment(6, 0, 0, 12, List.of()), CoreAssignment.find(0, 6, 2, 14));
    assertEquals(new CoreAssignment(11, 5, 5, 12, List.of()), CoreAssignment.find(5, 6, 2, 14));
  }

  @Test
  void dividesRemainingCoresAmongReaderThreads() {
    assertEquals(
        new CoreAssignment(11, 5, 5, 12, List.of(17, 23, 29)), CoreAssignment.find(5, 6, 1, 32));
  }

  @Test
  void reservesOneOwnerCorePerHostWithFewerCores() {
    assertEquals(new CoreAssignment(3, 0, 3, 3, List.of()), CoreAssignment.find(0, 6, 2, 13));
    assertEquals(new CoreAssignment(4, 0, 4, 3, List.of()), CoreAssignment.find(1, 6, 2, 13));
    assertEquals(new CoreAssignment(8, 2, 8, 3, List.of()), CoreAssignment.find(5, 6, 2, 10));
  }

  @Test
  void reservesOwnerCoreForPartlyFilledHost() {
    assertEquals(new CoreAssignment(7, 2, 7, 3, List.of()), CoreAssignment.find(4, 5, 2, 9));
  }

  @Test
  void assignsNothingWithoutSpareCore() {
    assertNull(CoreAssignment.find(0, 6, 2, 9));
    assertNull(CoreAssignment.find(0, 4, 4, 3));
    assertNull(CoreAssignment.find(0, 1, 1, 2));
  }

  @Test
  void pinsNothingOnPackedMachine() {
    assertEquals(CoreAssignment.ANY_CORE, CoreAssignment.find(17, 240, 4, 32).loadCore());
    assertNull(CoreAssignment.find(0, 24, 4, 2));
  }

  @Test
  void sharesOneCorePerProcessOnMachineWithOneHost() {
    assertEquals(new CoreAssignment(2, 2, 2, 0, List.of()), CoreAssignment.find(2, 4, 4, 4));
  }
}
