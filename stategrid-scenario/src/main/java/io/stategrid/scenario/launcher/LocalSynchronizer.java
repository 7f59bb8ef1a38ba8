package io.stategrid.scenario.launcher;

import io.stategrid.scenario.worker.Event.Stage;
import org.jspecify.annotations.Nullable;

/** The synchronizer of a run on one machine, which has nobody to wait for. */
final class LocalSynchronizer implements Launcher.Synchronizer {
  /** Time for the workers to open their recorders and build their samplers. */
  private static final long START_DELAY_NS = 1_000_000_000L;

  @Override
  public boolean isRejoining() {
    return false;
  }

  @Override
  public long getResolutionLeadNs() {
    return 0;
  }

  @Override
  public @Nullable Long findEarlierStartNs(Launcher launcher) {
    return null;
  }

  @Override
  public long agreeOnStartNs(Launcher launcher, long leadNs) {
    return System.nanoTime() + leadNs + START_DELAY_NS;
  }

  @Override
  public void waitForMachines(Launcher launcher, Stage stage) {}
}
