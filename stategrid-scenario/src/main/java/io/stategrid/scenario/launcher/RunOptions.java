package io.stategrid.scenario.launcher;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * What the command line adds to a scenario.
 *
 * @param dataDirectory where the run creates a directory for its members' data
 * @param sharedMemoryDirectory where the run creates a directory for its rings
 * @param gridOverrides grid settings that replace the scenario's
 * @param jvmOptions further options for the workers' JVMs
 * @param isTuned whether to add the settings and JVM options that the manual recommends
 * @param loadFactor multiplies every rate of the scenario
 */
public record RunOptions(
    Path outputDirectory,
    Path dataDirectory,
    Path sharedMemoryDirectory,
    Map<String, String> gridOverrides,
    double loadFactor,
    List<String> jvmOptions,
    boolean isTuned) {

  /** Makes the paths absolute. */
  public RunOptions {
    outputDirectory = outputDirectory.toAbsolutePath().normalize();
    dataDirectory = dataDirectory.toAbsolutePath().normalize();
    sharedMemoryDirectory = sharedMemoryDirectory.toAbsolutePath().normalize();
  }
}
