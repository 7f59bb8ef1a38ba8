package io.stategrid.scenario.launcher;

import java.util.ArrayDeque;
import java.util.Deque;

/** Threads at normal priority that compete with the workers for this machine's cores. */
final class BusyThreads {
  private final Deque<Thread> threads = new ArrayDeque<>();

  /** Starts {@code threadCount} threads, or stops as many if it is negative. */
  synchronized void addThreads(int threadCount) {
    int targetCount = Math.max(0, threads.size() + threadCount);
    while (threads.size() < targetCount) {
      threads.add(Thread.ofPlatform().name("cpu-load").daemon().start(BusyThreads::useCpu));
    }
    while (threads.size() > targetCount) {
      threads.remove().interrupt();
    }
  }

  synchronized void stopAll() {
    addThreads(-threads.size());
  }

  private static void useCpu() {
    while (!Thread.interrupted()) {
      // No spin-wait hint, on which a hypervisor would deschedule the virtual CPU.
    }
  }
}
