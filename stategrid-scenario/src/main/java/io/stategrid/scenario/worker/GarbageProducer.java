package io.stategrid.scenario.worker;

import io.stategrid.scenario.definition.Phase;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.workload.FastRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Allocates as an application would, in the phases that have an {@code allocation}. Most objects
 * die young. The others replace a random one of the retained objects, so the old generation fills.
 */
final class GarbageProducer {
  private static final long MIB = 1 << 20;
  private static final int OBJECT_BYTES = 256;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int SHORT_LIVED_COUNT = 1024;
  private static final int OBJECTS_PER_RETAINED_OBJECT = 50;
  private static final long PERIOD_NS = 5_000_000;

  private GarbageProducer() {}

  /** Starts a thread for the phases that begin at {@code startNs}, if any of them allocates. */
  static void startThread(Scenario scenario, long startNs) {
    if (scenario.phases().stream().anyMatch(phase -> phase.allocation() != null)) {
      Thread.ofPlatform().name("garbage").daemon().start(() -> runPhases(scenario, startNs));
    }
  }

  private static void runPhases(Scenario scenario, long startNs) {
    for (int index = 0; index < scenario.phases().size(); index++) {
      Phase.Allocation allocation = scenario.phases().get(index).allocation();
      long phaseStartNs = startNs + scenario.getPhaseStartNs(index);
      if (allocation != null) {
        while (System.nanoTime() < phaseStartNs) {
          LockSupport.parkNanos(phaseStartNs - System.nanoTime());
        }
        allocateUntil(allocation, startNs + scenario.getPhaseStartNs(index + 1));
      }
    }
  }

  private static void allocateUntil(Phase.Allocation allocation, long endNs) {
    byte[][] shortLived = new byte[SHORT_LIVED_COUNT][];
    byte[][] retained = new byte[(int) (allocation.retainedMib() * MIB / OBJECT_BYTES)][];
    FastRandom random = new FastRandom(endNs);
    double objectsPerNs = allocation.mibPerSecond() * MIB / 1e9 / OBJECT_BYTES;
    long beginNs = System.nanoTime();
    long objectCount = 0;
    for (long nowNs = beginNs; nowNs < endNs; nowNs = System.nanoTime()) {
      for (long dueCount = (long) ((nowNs - beginNs) * objectsPerNs);
          objectCount < dueCount;
          objectCount++) {
        byte[] object = new byte[OBJECT_BYTES - ARRAY_HEADER_BYTES];
        if (objectCount < retained.length) {
          retained[(int) objectCount] = object;
        } else if (retained.length > 0 && objectCount % OBJECTS_PER_RETAINED_OBJECT == 0) {
          retained[random.nextInt(retained.length)] = object;
        } else {
          shortLived[(int) (objectCount % SHORT_LIVED_COUNT)] = object;
        }
      }
      LockSupport.parkNanos(PERIOD_NS);
    }
  }
}
