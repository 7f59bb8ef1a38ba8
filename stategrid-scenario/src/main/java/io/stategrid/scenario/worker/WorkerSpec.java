package io.stategrid.scenario.worker;

import io.stategrid.GridConfig;
import io.stategrid.scenario.definition.Scenario;
import io.stategrid.scenario.fault.IoFaults;
import java.io.Serializable;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;

/**
 * Everything that a worker needs to start. It is the first message on the control channel, so that
 * no setting, such as the cluster secret, shows in a command line.
 *
 * @param incarnation 0 at the first start of the process, and higher at each restart
 * @param isRejoining whether the load has begun, so that a failure to join is a violation
 * @param gridSettings all grid settings by their snake-case names
 * @param addresses the address of every process, by process index
 * @param ioFaults the faults that hold when it starts
 * @param machineProcessCount the number of workers that share this machine's cores
 * @param lightTradingNs the duration of the light trading before the first phase
 */
public record WorkerSpec(
    Scenario scenario,
    int processIndex,
    int incarnation,
    boolean isRejoining,
    Map<String, String> gridSettings,
    List<InetSocketAddress> addresses,
    long clockOffsetNs,
    IoFaults ioFaults,
    int machineProcessCount,
    long lightTradingNs,
    String historyDirectory,
    String historyRingDirectory,
    String metricsDirectory)
    implements Serializable {

  /** Returns a builder with the given settings; an invalid one throws an error that names it. */
  public static GridConfig.Builder createConfigBuilder(Map<String, String> gridSettings) {
    GridConfig.Builder builder = GridConfig.builder();
    gridSettings.forEach(builder::set);
    return builder;
  }

  /**
   * Returns how much of a load that began at {@code startNs} this worker omits. Only one that
   * started during the load omits any; for the others, a late start counts in the latency.
   */
  long getSkippedLoadNs(long startNs) {
    return isRejoining ? Math.max(0, System.nanoTime() - startNs) : 0;
  }

  CycleTimer createCycleTimer(long startNs) {
    return CycleTimer.create(
        scenario,
        startNs,
        (double) machineProcessCount / Runtime.getRuntime().availableProcessors());
  }
}
