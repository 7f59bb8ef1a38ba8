package io.stategrid.internal.execution;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.HotKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class HotKeySamplerTest {
  private static final long WINDOW_NS = HotKeySampler.WINDOW_NS;

  private final HotKeySampler sampler = new HotKeySampler();

  @Test
  void findsHotKeysOfCyclicWorkloadAmongManyColdKeys() {
    for (int i = 0; i < 1_000_000; i++) {
      sampler.recordRequest(i % 4 == 1 ? 7 : i % 16 == 2 ? 0 : 100 + i, WINDOW_NS);
    }
    List<HotKey> hotKeys = sampler.getHotKeys(2 * WINDOW_NS);
    assertEquals(List.of(7L, 0L), hotKeys.stream().map(HotKey::routingKey).toList());
    assertEquals(125_000, (double) hotKeys.get(0).updatesPerSecond(), 12_500);
    assertEquals(31_250, (double) hotKeys.get(1).updatesPerSecond(), 4_000);
  }

  @Test
  void findsBusiestKeyWithOnePercentOfTheLoadInEveryWindow() {
    for (int window = 1; window <= 20; window++) {
      for (int i = 0; i < 160_000; i++) {
        sampler.recordRequest(i % 100 == 0 ? 7 : 100 + i % 4001, window * WINDOW_NS);
      }
      List<HotKey> hotKeys = sampler.getHotKeys((window + 1) * WINDOW_NS);
      assertEquals(List.of(7L), hotKeys.stream().limit(1).map(HotKey::routingKey).toList());
      assertEquals(800, (double) hotKeys.getFirst().updatesPerSecond(), 450);
    }
  }

  @Test
  void forgetsKeyWhenItsUpdatesEnd() {
    for (int i = 0; i < 10_000; i++) {
      sampler.recordRequest(7, WINDOW_NS);
    }
    assertEquals(1, sampler.getHotKeys(2 * WINDOW_NS).size());
    assertEquals(List.of(), sampler.getHotKeys(3 * WINDOW_NS));
  }
}
