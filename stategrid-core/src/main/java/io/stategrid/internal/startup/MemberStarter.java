package io.stategrid.internal.startup;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.internal.platform.linux.Platforms;
import io.stategrid.internal.runtime.EmbeddedGrid;

/** Implements {@link Grid#join}, with the background work that a new JVM needs around it. */
public final class MemberStarter {
  private MemberStarter() {}

  public static Grid join(GridConfig config) {
    Platforms.requireSupportedRuntime();
    Preloader.start(config);
    EmbeddedGrid grid = EmbeddedGrid.join(config);
    WarmUp.start(config, grid);
    return grid;
  }
}
