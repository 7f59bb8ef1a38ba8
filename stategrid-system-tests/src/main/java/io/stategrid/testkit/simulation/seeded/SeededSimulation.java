package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;
import static io.stategrid.testkit.simulation.seeded.RandomSource.SECOND_NS;

import io.stategrid.GridConfig;
import io.stategrid.testkit.simulation.NetworkConditions;
import io.stategrid.testkit.simulation.Scheduler;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedHost;
import io.stategrid.testkit.simulation.SimulatedNetwork;
import io.stategrid.testkit.simulation.SimulatedOperator;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.oracle.Oracle;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run: form a cluster, inject faults under load, end them, and require a full recovery. */
public final class SeededSimulation {
  private static final long RECOVERY_TIMEOUT_NS = 20 * SECOND_NS;

  /** How long a cluster that may stay unavailable is watched for wrong answers. */
  private static final long UNAVAILABLE_OBSERVATION_NS = SECOND_NS;

  /** Exceeds the time after which a member gives up a silent coordinator. */
  private static final long OPERATOR_DELAY_NS = 3 * SECOND_NS / 2;

  private static final long POLL_INTERVAL_NS = 5 * MILLISECOND_NS;

  private final long seed;
  private final SimulationOptions options;
  private final Parameters parameters;
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Oracle oracle;
  private final Workload workload;
  private final SingleClusterCheck singleClusterCheck;
  private final FaultGenerator faults;
  private final CopyCheck copyCheck;
  private final LateFrameFaults lateFrames;
  private final TrafficMeter trafficMeter;
  private final UnprovableLogCheck unprovableLogCheck;
  private final NavigableMap<String, Long> counters = new TreeMap<>();
  private Runnable faultStarter = this::startRandomFaults;

  private SeededSimulation(long seed, SimulationOptions options) {
    this.seed = seed;
    this.options = options;
    SplittableRandom random = new SplittableRandom(seed);
    parameters =
        options.hasFixedSize()
            ? Parameters.drawForSize(
                new RandomSource(random), options.hostCount(), options.processesPerHost())
            : Parameters.draw(new RandomSource(random));
    cluster = new SimulatedCluster(random.nextLong(), this::configureProcess);
    scheduler = cluster.getScheduler();
    oracle = new Oracle(scheduler, parameters.maxReadLead());
    workload = new Workload(cluster, oracle, parameters, !options.hasFixedSize() && seed % 2 == 0);
    singleClusterCheck = new SingleClusterCheck(scheduler);
    cluster.addListener(singleClusterCheck);
    cluster.addListener(new PlacementCheck(scheduler));
    faults =
        new FaultGenerator(cluster, parameters, options.faultProfile(), oracle, singleClusterCheck);
    copyCheck = new CopyCheck(cluster, workload);
    lateFrames =
        new LateFrameFaults(cluster, workload, copyCheck, new RandomSource(random.split()));
    trafficMeter = new TrafficMeter(cluster);
    unprovableLogCheck = new UnprovableLogCheck(cluster);
    cluster.addListener(unprovableLogCheck);
    cluster.addListener(workload);
    cluster.addListener(faults);
    workload.setAcknowledgementListener(faults::onAcknowledgement);
  }

  /** Runs the simulation of {@code seed} on the calling thread. */
  public static SeedResult runSeed(long seed, SimulationOptions options) {
    return new SeededSimulation(seed, options).runToEnd();
  }

  /** Runs {@code seed} with {@code fault} in place of the random faults. */
  static SeedResult runSeedWithFault(long seed, ScriptedFault fault) {
    SeededSimulation simulation = new SeededSimulation(seed, SimulationOptions.DEFAULT);
    simulation.faultStarter = () -> simulation.faults.runScriptedFault(fault);
    try (LogRedirection _ = new LogRedirection(_ -> {})) {
      return simulation.runToEnd();
    }
  }

  /** Runs {@code seed} as {@link #runSeed} does, and passes its event log to {@code traceSink}. */
  public static SeedResult traceSeed(
      long seed, SimulationOptions options, Consumer<String> traceSink) {
    SeededSimulation simulation = new SeededSimulation(seed, options);
    simulation.scheduler.setTraceSink(traceSink);
    simulation.cluster.addListener(new StatusTracer(simulation.scheduler));
    try (LogRedirection _ = new LogRedirection(simulation.scheduler::trace)) {
      return simulation.runToEnd();
    }
  }

  private SeedResult runToEnd() {
    Throwable failure = null;
    try (cluster) {
      runPhases();
    } catch (RuntimeException | AssertionError e) {
      failure = e;
    }
    return new SeedResult(seed, failure, cluster.getNetwork().getTrafficHash(), sumCounters());
  }

  private void configureProcess(SimulatedProcess process, GridConfig.Builder builder) {
    parameters.configureProcess(process, builder);
    faults
        .getDeclarationFaults()
        .configureProcess(
            process,
            builder,
            model -> oracle.configureProcess(model, process.getHost().getClock()));
    faults.configureProcess(builder);
  }

  private void runPhases() {
    scheduler.trace(parameters.toString());
    cluster.setMaxDiskLatencyNs(parameters.maxDiskLatencyNs());
    parameters.processCounts().forEach(cluster::addHost);
    cluster.setMaxWakeUpDelayNs(parameters.maxWakeUpDelayNs());
    cluster.setRingCapacity(parameters.getRingCapacity());
    cluster.getNetwork().setConditions(parameters.network());
    faults.planCreation();
    cluster.getProcesses().forEach(SimulatedProcess::start);
    if (options.faultProfile() != SimulationOptions.FaultProfile.SLOW_HOST) {
      faults.injectFormationFault();
    }
    waitUntilResolved("cluster formation", faults::findRedundancyProblem);

    if (options.hasFixedSize()) {
      measureSteadyState();
    } else {
      checkOneWayIsolation();
      checkHostNameExchange();
    }
    faultStarter.run();
    copyCheck.startChecks();
    // An event, because a pause within a step keeps the run method from returning.
    scheduler.schedule(parameters.faultPhaseNs(), this::stopFaults);
    scheduler.runFor(parameters.faultPhaseNs());

    if (faults.isDataIntact() && waitForOperatorCase()) {
      recoverWithoutLoss();
    } else if (faults.isServiceGuaranteed() && !faults.getProcessesWithUnprovableLog().isEmpty()) {
      acceptUnprovableLog();
    }
    boolean hasRecovered = waitUntilResolved("recovery", faults::findHealthProblem);
    if (options.hasFixedSize()) {
      trafficMeter.endPhase("faults");
    }
    for (Workload.Phase phase : Workload.Phase.values()) {
      if (hasRecovered && phase != Workload.Phase.LOAD) {
        workload.setPhase(phase);
        hasRecovered = waitUntilResolved(phase.name(), workload::findUnfinishedWork);
      }
    }
    if (hasRecovered) {
      // A former node id keeps the fault model from being reset, so it must not last.
      waitUntilResolved(
          "end of the moves",
          () ->
              SimulatedOperator.hasMovedDirectory(cluster.getRunningProcesses())
                  ? "a member still has a former node id"
                  : null);
    }
    oracle.checkHistory(hasRecovered);
    counters.put(hasRecovered ? "run.recovered" : "run.unavailable_beyond_fault_model", 1L);
    if (!hasRecovered && faults.hasClusterState()) {
      acceptLoss();
    }
  }

  private void startRandomFaults() {
    if (options.faultProfile() == SimulationOptions.FaultProfile.SLOW_HOST) {
      faults.runSlowHostFault(workload);
      return;
    }
    faults.startFaults();
    lateFrames.startFaults(parameters.faultPhaseNs());
  }

  /** The other faults end by themselves, and so cannot show that this one goes undetected. */
  private void checkOneWayIsolation() {
    SimulatedHost host = faults.drawIsolatedHost();
    if (host == null) {
      return;
    }
    counters.put("fault.lasting_one_way_isolation", 1L);
    SimulatedNetwork.Rule rule =
        cluster
            .getNetwork()
            .dropPackets(packet -> packet.isRemote() && packet.target().getHost().equals(host));
    waitUntilResolved(
        "one-way isolation",
        () ->
            cluster.getRunningProcesses().stream()
                    .filter(process -> !process.getHost().equals(host))
                    .flatMap(process -> process.getClusterStatus().members().stream())
                    .anyMatch(member -> member.isUp() && member.hostName().equals(host.getName()))
                ? host + " is shown as up"
                : null);
    rule.remove();
    waitUntilResolved("end of the isolation", faults::findRedundancyProblem);
  }

  /** Precedes the other faults, because the failure of a host with two names counts as two. */
  private void checkHostNameExchange() {
    List<SimulatedProcess> pair = faults.drawOwnerPair();
    if (!pair.isEmpty()) {
      counters.put("fault.exchanged_host_names", 1L);
      restartWithExchangedHostNames(pair.getFirst(), pair.getLast());
      restartWithExchangedHostNames(pair.getFirst(), pair.getLast());
    }
  }

  private void restartWithExchangedHostNames(SimulatedProcess first, SimulatedProcess second) {
    scheduler.trace(first + " and " + second + " exchange their host names");
    cluster.getProcesses().forEach(SimulatedProcess::kill);
    String firstName = first.getHostName();
    first.setHostName(second.getHostName());
    second.setHostName(firstName);
    waitUntilResolved("exchanged host names", faults::findRedundancyProblem);
  }

  /** Returns true if the cluster stays unavailable where the fault model allows that. */
  private boolean waitForOperatorCase() {
    long deadlineNs = scheduler.getNowNs() + OPERATOR_DELAY_NS;
    while (faults.findHealthProblem() != null) {
      if (scheduler.getNowNs() > deadlineNs) {
        return !faults.isServiceGuaranteed() || faults.hasLostOneOfTwoVoters();
      }
      scheduler.runFor(POLL_INTERVAL_NS);
    }
    return false;
  }

  /** One host at most has lost data, so the history continues with every acknowledged update. */
  private void recoverWithoutLoss() {
    scheduler.trace("the operator recovers the cluster");
    counters.put("run.recovered_by_operator", 1L);
    faults.requireService();
    acceptLossUntilHealthy();
  }

  /**
   * If the cluster does not recover by itself, requires the status that {@link UnprovableLogCheck}
   * describes, and accepts the loss once. Only one disk is damaged, so the history continues: the
   * cluster must then recover completely, with every acknowledged update.
   */
  private void acceptUnprovableLog() {
    long deadlineNs = scheduler.getNowNs() + RECOVERY_TIMEOUT_NS;
    while (faults.findHealthProblem() != null && scheduler.getNowNs() <= deadlineNs) {
      scheduler.runFor(POLL_INTERVAL_NS);
    }
    if (faults.findHealthProblem() == null) {
      return;
    }
    String violation = unprovableLogCheck.findViolation(faults.getProcessesWithUnprovableLog());
    if (violation != null) {
      throw scheduler.recordFailure("liveness (unprovable log): " + violation, null);
    }
    scheduler.trace("the operator accepts the unprovable log");
    counters.put("run.unprovable_log_accepted", 1L);
    cluster.getRunningProcesses().getFirst().getNode().getClusterAgent().requestAcceptLoss();
  }

  /** The operator's command must restore service. The history ends here, as it may roll back. */
  private void acceptLoss() {
    scheduler.trace("the operator accepts the loss");
    counters.put("run.loss_accepted", 1L);
    cluster.removeListener(workload);
    copyCheck.stopChecks();
    faults.restartForLossAcceptance();
    scheduler.runFor(OPERATOR_DELAY_NS);
    acceptLossUntilHealthy();
  }

  private void acceptLossUntilHealthy() {
    cluster.removeListener(singleClusterCheck); // This may change the cluster id.
    for (long elapsedNs = 0; faults.findHealthProblem() != null; elapsedNs += SECOND_NS) {
      if (elapsedNs > RECOVERY_TIMEOUT_NS) {
        throw scheduler.recordFailure(
            "liveness (accepted loss): " + faults.findHealthProblem(), null);
      }
      SimulatedOperator.continueLossAcceptance(cluster.getRunningProcesses());
      scheduler.runFor(SECOND_NS);
    }
    singleClusterCheck.restartCheck(cluster.getRunningProcesses());
    cluster.addListener(singleClusterCheck);
  }

  /** The first second lets the voter roles and the adaptive timers settle. */
  private void measureSteadyState() {
    scheduler.runFor(SECOND_NS);
    trafficMeter.endPhase("formation");
    scheduler.runFor(SECOND_NS);
    trafficMeter.endPhase("steady");
    scheduler.trace("traffic: " + trafficMeter.getCounters());
  }

  private void stopFaults() {
    scheduler.trace("all faults end");
    faults.stopFaults();
    cluster.getNetwork().setConditions(NetworkConditions.LAN);
  }

  /** Returns false if the problem persists and the fault model allows that. */
  private boolean waitUntilResolved(String phase, Supplier<@Nullable String> problemFinder) {
    scheduler.trace("waiting for " + phase);
    long startTimeNs = scheduler.getNowNs();
    long nextTraceNs = SECOND_NS / 2;
    for (String problem = problemFinder.get(); problem != null; problem = problemFinder.get()) {
      long elapsedNs = scheduler.getNowNs() - startTimeNs;
      if (!faults.isServiceGuaranteed() && elapsedNs > UNAVAILABLE_OBSERVATION_NS) {
        return false;
      }
      if (elapsedNs >= nextTraceNs) {
        nextTraceNs += SECOND_NS / 2;
        scheduler.trace("still waiting: " + problem);
      }
      if (elapsedNs > RECOVERY_TIMEOUT_NS) {
        oracle.checkHistory(false);
        throw scheduler.recordFailure("liveness (" + phase + "): " + problem, null);
      }
      scheduler.runFor(POLL_INTERVAL_NS);
    }
    return true;
  }

  private NavigableMap<String, Long> sumCounters() {
    cluster.getCounters().forEach((name, value) -> counters.put("node." + name, value));
    counters.putAll(faults.getCounters());
    counters.putAll(trafficMeter.getCounters());
    counters.put("fault.late_frame", lateFrames.getLateFrameCount());
    counters.put("oracle.compared_copy_rows", copyCheck.getComparedRowCount());
    oracle.collectCounters(counters::put);
    counters.put("run.simulated_ms", scheduler.getNowNs() / MILLISECOND_NS);
    counters.put("run.events", scheduler.getScheduledEventCount());
    counters.put("run.packets", cluster.getNetwork().getPacketCount());
    return counters;
  }
}
