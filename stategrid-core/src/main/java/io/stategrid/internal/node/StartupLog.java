package io.stategrid.internal.node;

import io.stategrid.internal.clock.Clock;
import io.stategrid.internal.logging.MemberLogger;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;

/** Logs how long each step of a member's start has taken. Agent thread only, after construction. */
final class StartupLog {
  private static final Logger LOGGER = MemberLogger.of(StartupLog.class);

  private static final long SLOW_START_NS = 2_000_000_000;

  private final Clock clock;
  private final long startNs;
  private long recoveredNs;
  private long admittedNs = Long.MAX_VALUE;

  StartupLog(Clock clock) {
    this.clock = clock;
    startNs = clock.getTimeNs();
  }

  void onRecovered() {
    recoveredNs = clock.getTimeNs();
  }

  void onAdmitted() {
    admittedNs = Math.min(admittedNs, clock.getTimeNs());
  }

  void onReady() {
    LOGGER.log(
        clock.getTimeNs() - startNs < SLOW_START_NS ? Level.DEBUG : Level.INFO,
        "this member is ready: opening its data directory took %d ms, joining %d ms, and waiting for a copy of every partition %d ms"
            .formatted(
                (recoveredNs - startNs) / 1_000_000,
                (admittedNs - recoveredNs) / 1_000_000,
                (clock.getTimeNs() - admittedNs) / 1_000_000));
  }
}
