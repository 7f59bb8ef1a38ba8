package io.stategrid.scenario.launcher;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TunedSettingsTest {
  private static final List<Integer> CPUS = List.of(2, 3, 4, 5, 8);

  @Test
  void backgroundThreadsAvoidTheCoresOfAllAgents() {
    assertEquals(
        Map.of("idle_strategy", "spin", "agent_cpus", "4", "background_cpus", "2,3,5"),
        TunedSettings.createSettings(CPUS, 2, 1));
  }

  @Test
  void noAgentSpinsWithFewerThanTwoCoresPerProcess() {
    assertEquals(Map.of(), TunedSettings.createSettings(CPUS, 3, 0));
  }
}
