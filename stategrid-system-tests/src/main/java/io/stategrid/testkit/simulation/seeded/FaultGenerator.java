package io.stategrid.testkit.simulation.seeded;

import static io.stategrid.testkit.simulation.seeded.RandomSource.MICROSECOND_NS;
import static io.stategrid.testkit.simulation.seeded.RandomSource.MILLISECOND_NS;

import io.stategrid.ClusterStatus;
import io.stategrid.GridConfig;
import io.stategrid.MemberInfo;
import io.stategrid.PartitionInfo;
import io.stategrid.testkit.simulation.ProcessListener;
import io.stategrid.testkit.simulation.SimulatedCluster;
import io.stategrid.testkit.simulation.SimulatedHost;
import io.stategrid.testkit.simulation.SimulatedOperator;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.oracle.Oracle;
import io.stategrid.testkit.simulation.seeded.SimulationOptions.FaultProfile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when and where faults happen: at random times, during an ownership change, or right after
 * an acknowledgement. Each seed enables a random subset of the kinds of fault, so that any few
 * kinds are sometimes frequent enough to interact.
 */
final class FaultGenerator implements ProcessListener {
  private static final long HEALTH_CHECK_INTERVAL_NS = 40 * MILLISECOND_NS;
  private static final int HEALTHY_CHECKS_PER_RECOVERY = 3;

  private final FaultContext context;
  private final SimulatedCluster cluster;
  private final RandomSource random;
  private final CrashFaults crashes;
  private final NetworkFaults network;
  private final OwnerFaults owners;
  private final SeedLayout seedLayout;
  private final CreationFaults creation;
  private final ForeignClusterFaults foreignClusters;
  private final double ownershipTriggerRate;
  private final MembershipFaults membership;
  private final JoinFaults joins;
  private final DirectoryFaults directories;
  private final DeclarationFaults declarations;
  private final FileFaults files;
  private final CopyFaults copies;
  private final List<Consumer<SimulatedProcess>> enabledFaults = new ArrayList<>();

  private final long meanGapNs;
  private final @Nullable PartitionInfo[] newestPartitions;
  private boolean isOwnershipTriggerArmed;
  private boolean isAcknowledgementTriggerArmed;
  private int healthyCheckCount;

  FaultGenerator(
      SimulatedCluster cluster,
      Parameters parameters,
      FaultProfile profile,
      Oracle oracle,
      SingleClusterCheck clusterCheck) {
    this.context = new FaultContext(cluster, parameters);
    this.cluster = cluster;
    this.random = context.random;
    this.membership = new MembershipFaults(context);
    this.joins = new JoinFaults(context, membership);
    this.crashes = new CrashFaults(context, membership::startProcess);
    this.directories = new DirectoryFaults(context, crashes, membership);
    this.declarations = new DeclarationFaults(context, membership::startProcess);
    this.files = new FileFaults(context, crashes);
    this.copies = new CopyFaults(context, crashes, membership);
    this.network = new NetworkFaults(context);
    this.owners = new OwnerFaults(context, oracle);
    this.seedLayout = membership.getSeedLayout();
    this.creation = new CreationFaults(context, seedLayout, crashes, clusterCheck);
    this.foreignClusters = new ForeignClusterFaults(context, seedLayout, crashes, membership);
    this.ownershipTriggerRate = random.drawElement(List.of(0.2, 0.5, 0.95));
    boolean favorsRestarts = profile == FaultProfile.RESTARTS;
    this.meanGapNs =
        parameters.faultPhaseNs()
            / random.drawLogUniform(favorsRestarts ? 8 : 2, favorsRestarts ? 40 : 25);
    this.newestPartitions = new PartitionInfo[parameters.partitionCount()];
    List<Consumer<SimulatedProcess>> faults = listFaults();
    double enabledShare = random.drawElement(List.of(0.08, 0.2, 0.5));
    enabledFaults.add(random.drawElement(faults));
    faults.stream().filter(_ -> random.drawBoolean(enabledShare)).forEach(enabledFaults::add);
    if (favorsRestarts) {
      List<Consumer<SimulatedProcess>> restarts =
          listRestartFaults().stream().filter(_ -> random.drawBoolean(0.4)).toList();
      Collections.nCopies(2, restarts).forEach(enabledFaults::addAll);
    }
    cluster.addListener(membership);
    cluster.addListener(joins);
    cluster.addListener(declarations);
  }

  /** The old disk appears three times, because it needs an earlier copy and often has none. */
  private List<Consumer<SimulatedProcess>> listRestartFaults() {
    return List.of(
        crashes::killProcess,
        crashes::killHost,
        crashes::killInDiskOperation,
        _ -> crashes.killAll(),
        _ -> crashes.restartReplicas(),
        crashes::cutPower,
        crashes::restartWithEmptyDisk,
        crashes::restartWithOldDisk,
        crashes::restartWithOldDisk,
        crashes::restartWithOldDisk,
        directories::moveDirectory,
        directories::startCopy,
        crashes::restartWithCorruptFile,
        crashes::restartWithTruncatedFile,
        files::deleteDirectory,
        files::deleteFiles,
        files::restartWithDamagedFiles,
        crashes::fillDisk,
        declarations::deployConflictingBuild,
        declarations::deployBuildWithoutProcessor,
        _ -> creation.eraseSeeds(),
        _ -> foreignClusters.takeSeedAddress(),
        membership::leaveCluster,
        membership::stopCluster);
  }

  private List<Consumer<SimulatedProcess>> listFaults() {
    PauseFaults pauses = new PauseFaults(context);
    CopiedClusterFaults copiedCluster = new CopiedClusterFaults(context);
    return List.of(
        network::isolateHost,
        network::isolateProcess,
        network::splitSymmetrically,
        network::splitOneWay,
        network::splitPartially,
        _ -> network.flapLinks(),
        network::dropLongPackets,
        network::slowDownLinks,
        _ -> network.degradeNetwork(),
        network::changeClockDrift,
        owners::stepWallClock,
        owners::blockProcessorCall,
        owners::fillRowMemory,
        pauses::pauseProcess,
        pauses::pauseHost,
        pauses::pauseInDutyCycle,
        pauses::pauseInRead,
        pauses::slowDownAgent,
        pauses::starveHost,
        copies::pauseWriter,
        copies::pauseWriterInRowWrite,
        copies::killWriterInRowWrite,
        copies::closeWriter,
        copies::fillSharedMemory,
        crashes::killProcess,
        crashes::killInDutyCycle,
        crashes::killInDiskOperation,
        crashes::killHost,
        _ -> crashes.killAll(),
        _ -> crashes.restartReplicas(),
        crashes::cutPower,
        _ -> crashes.cutAllPower(),
        crashes::restartWithEmptyDisk,
        crashes::restartWithOldDisk,
        directories::moveDirectory,
        _ -> directories.moveAllDirectories(),
        _ -> copiedCluster.startCopiedCluster(),
        directories::startCopy,
        crashes::restartWithTruncatedFile,
        crashes::restartWithCorruptFile,
        crashes::fillDisk,
        files::deleteDirectory,
        files::deleteFiles,
        files::deleteStagingMemory,
        files::restartWithDamagedFiles,
        _ -> files.restartInNewContainers(),
        files::failNodeFileWrites,
        crashes::failSyncs,
        _ -> crashes.cutAllPowerAfterFailedSyncs(),
        crashes::slowDownDisk,
        declarations::deployConflictingBuild,
        declarations::deployBuildWithoutProcessor,
        declarations::deployExtendedBuild,
        _ -> creation.repeatInit(),
        _ -> creation.eraseSeeds(),
        _ -> seedLayout.disturbName(),
        _ -> foreignClusters.takeSeedAddress(),
        joins::failJoin,
        joins::repeatJoins,
        joins::renameHost,
        membership::closeOthersDuringPause,
        membership::addProcess,
        membership::leaveCluster,
        membership::destroyHost,
        membership::stopCluster);
  }

  DeclarationFaults getDeclarationFaults() {
    return declarations;
  }

  void configureProcess(GridConfig.Builder builder) {
    seedLayout.configureProcess(builder);
    copies.configureProcess(builder);
  }

  /** Chooses how the cluster is created. Call it before the first process starts. */
  void planCreation() {
    context.scheduler.trace(seedLayout.toString());
    creation.planCreation();
  }

  /** Sometimes disturbs the formation of the cluster, which has no data to lose yet. */
  void injectFormationFault() {
    SimulatedProcess target = random.drawElement(cluster.getProcesses());
    context.scheduler.schedule(random.drawDelayNs(50 * MILLISECOND_NS), crashes::copyDisks);
    switch (random.drawInt(0, 9)) {
      case 0 -> network.splitSymmetrically(target);
      case 1 -> network.degradeNetwork();
      case 2, 3 -> network.startWithSlowLinks(target);
      default -> {}
    }
  }

  /**
   * Sometimes returns a host whose inbound packets are dropped until the others show it as down.
   */
  @Nullable SimulatedHost drawIsolatedHost() {
    return random.drawBoolean(0.05) ? random.drawElement(cluster.getHosts()) : null;
  }

  /** Sometimes returns two owners on different hosts, and otherwise an empty list. */
  List<SimulatedProcess> drawOwnerPair() {
    List<SimulatedProcess> candidates =
        cluster.getProcesses().stream().filter(Parameters::isOwner).toList();
    SimulatedProcess first = random.drawElement(candidates);
    SimulatedProcess second = random.drawElement(candidates);
    return context.parameters.ownersPerHost() > 1
            && first.getHost().getProcesses().size() > 1
            && !first.getHost().equals(second.getHost())
            && random.drawBoolean(0.7)
        ? List.of(first, second)
        : List.of();
  }

  /**
   * Returns true if a running process has a cluster state. Without one, only a new cluster can
   * start.
   */
  boolean hasClusterState() {
    return cluster.getRunningProcesses().stream()
        .anyMatch(process ->
            process.getNode().getClusterAgent().createRecoveryReport().accepted() != null);
  }

  /** Returns whether an operator can restore service with every acknowledged update. */
  boolean isDataIntact() {
    return context.model.isDataIntact();
  }

  /** Trusts the members' reports only after a fault that can take a voter's node id. */
  boolean hasLostOneOfTwoVoters() {
    return context.model.hasChangedDirectory()
        && SimulatedOperator.hasLostOneOfTwoVoters(cluster.getRunningProcesses());
  }

  /** Makes a lasting unavailability a failure from now on. */
  void requireService() {
    context.model.requireService();
  }

  /** Restarts every process, with empty members in place of those that are gone. */
  void restartForLossAcceptance() {
    cluster.getProcesses().forEach(SimulatedProcess::kill);
    membership.replaceRetiredProcesses();
  }

  void startFaults() {
    context.model.reset();
    scheduleFault();
    checkHealth();
  }

  void runSlowHostFault(Workload workload) {
    new SlowHostFault(context).runFault(workload);
  }

  /** Injects {@code fault} after 300 ms of load. */
  void runScriptedFault(ScriptedFault fault) {
    context.scheduler.runFor(300 * MILLISECOND_NS);
    switch (fault) {
      case ERASED_HOSTS -> eraseOtherHosts();
      case SLOW_AGENT -> {
        SimulatedProcess primary = Objects.requireNonNull(cluster.findPrimary(0));
        primary.setCycleDelayNs(25 * MILLISECOND_NS);
        context.scheduler.runFor(3_000 * MILLISECOND_NS);
        primary.setCycleDelayNs(0);
      }
      case BLOCKED_CALL -> owners.blockNextCall(1_000 * MILLISECOND_NS);
    }
  }

  private void eraseOtherHosts() {
    List<SimulatedHost> hosts = cluster.getHosts().stream().skip(1).toList();
    context.recordFault("erased_hosts", hosts);
    context.model.addLosses(hosts);
    for (SimulatedHost host : hosts) {
      host.getProcesses().forEach(SimulatedProcess::kill);
      host.getProcesses().forEach(crashes::eraseDisk);
    }
  }

  /** Repairs every fault and restarts every process that has not left for good. */
  void stopFaults() {
    context.stopFaults();
  }

  /** Returns false if more data was destroyed than the grid is designed to survive. */
  boolean isServiceGuaranteed() {
    return context.model.isServiceGuaranteed();
  }

  /**
   * Returns the processes whose old disk had lost data, if another host has crashed in the same
   * recovery. The replicas cannot tell that from a lost disk and an old one on two hosts.
   */
  Set<SimulatedProcess> getProcessesWithUnprovableLog() {
    return context.model.hasSeveralFailedHosts()
        ? crashes.getProcessesWithRestoredLoss()
        : Set.of();
  }

  /** Returns the first reason why the cluster has not fully recovered, or null. */
  @Nullable String findHealthProblem() {
    return membership.areAllProcessesRunning()
        ? cluster.findHealthProblem()
        : "a process is stopped";
  }

  /** Returns the first reason why the cluster cannot yet survive the loss of a host, or null. */
  @Nullable String findRedundancyProblem() {
    String problem = findHealthProblem();
    return problem != null || areAllVotersRunning() ? problem : "fewer than three voters run";
  }

  Map<String, Long> getCounters() {
    return context.getCounters();
  }

  void onAcknowledgement(int partitionId) {
    if (isAcknowledgementTriggerArmed) {
      isAcknowledgementTriggerArmed = false;
      SimulatedProcess primary = cluster.findPrimary(partitionId);
      context.scheduler.schedule(0, () -> injectTriggeredFault("at_acknowledgement", primary));
    }
  }

  /** A backup is most often taken after a clean stop. */
  @Override
  public void onStop(SimulatedProcess process, boolean isGraceful) {
    if (isGraceful && random.drawBoolean(0.7)) {
      crashes.copyDisk(process);
    }
  }

  @Override
  public void onClusterStatus(SimulatedProcess process, ClusterStatus status) {
    for (PartitionInfo partition : status.partitions()) {
      PartitionInfo previous = newestPartitions[partition.partitionId()];
      if (previous == null || partition.epoch() > previous.epoch()) {
        newestPartitions[partition.partitionId()] = partition;
        if (previous != null && isOwnershipTriggerArmed) {
          isOwnershipTriggerArmed = false;
          scheduleOwnershipFaults(previous, partition, status.coordinatorMemberId());
        }
      }
    }
  }

  /** Targets a member that takes part in the change, most often the new primary. */
  private void scheduleOwnershipFaults(
      PartitionInfo previous, PartitionInfo partition, long coordinatorId) {
    List<Long> memberIds = new ArrayList<>(partition.backupMemberIds());
    memberIds.add(partition.primaryMemberId());
    memberIds.add(partition.primaryMemberId());
    memberIds.add(previous.primaryMemberId());
    memberIds.add(coordinatorId);
    SimulatedProcess target = cluster.findProcess(random.drawElement(memberIds));
    // The coordinator learns last that an epoch has opened, so a second fault targets it.
    SimulatedProcess coordinator =
        random.drawBoolean(0.3) ? cluster.findProcess(coordinatorId) : null;
    context.scheduler.schedule(
        random.drawDelayNs(context.parameters.tickInterval().toNanos()),
        () -> injectTriggeredFault("at_ownership_change", coordinator));
    context.scheduler.schedule(
        random.drawLogUniform(200 * MICROSECOND_NS, 80 * MILLISECOND_NS),
        () -> injectTriggeredFault("at_ownership_change", target));
  }

  private void scheduleFault() {
    context.scheduler.schedule(
        random.drawDelayNs(meanGapNs),
        () -> {
          if (random.drawBoolean(0.2)) {
            isAcknowledgementTriggerArmed = true;
          } else {
            injectFault(drawTarget());
          }
          if (!context.isStopped()) {
            scheduleFault();
          }
        });
  }

  private void injectTriggeredFault(String trigger, @Nullable SimulatedProcess target) {
    if (target != null && !context.isStopped()) {
      context.recordFault(trigger, target);
      injectFault(target);
    }
  }

  private void injectFault(SimulatedProcess target) {
    if (!context.isStopped() && !membership.isRetired(target)) {
      healthyCheckCount = 0;
      isOwnershipTriggerArmed |= random.drawBoolean(ownershipTriggerRate);
      random.drawElement(enabledFaults).accept(target);
    }
  }

  private SimulatedProcess drawTarget() {
    SimulatedProcess any = random.drawElement(cluster.getProcesses());
    SimulatedProcess target =
        switch (random.drawInt(0, 4)) {
          case 0, 1 -> cluster.findPrimary(random.drawInt(0, newestPartitions.length - 1));
          case 2 ->
              any.isRunning()
                  ? cluster.findProcess(any.getClusterStatus().coordinatorMemberId())
                  : null;
          default -> any;
        };
    return target == null ? any : target;
  }

  /** Ends a recovery once the cluster has been healthy, with no fault in progress, for a while. */
  private void checkHealth() {
    if (context.isStopped()) {
      return;
    }
    boolean isHealthy =
        !context.hasActiveFaults()
            && findRedundancyProblem() == null
            && !SimulatedOperator.hasMovedDirectory(cluster.getRunningProcesses());
    healthyCheckCount = isHealthy ? healthyCheckCount + 1 : 0;
    if (healthyCheckCount == HEALTHY_CHECKS_PER_RECOVERY) {
      context.scheduler.trace("the cluster has recovered");
      context.model.reset();
      crashes.resetLosses();
      directories.resetMoves();
    }
    if (random.drawBoolean(0.2)) {
      crashes.copyDisks();
    }
    context.scheduler.schedule(HEALTH_CHECK_INTERVAL_NS, this::checkHealth);
  }

  private boolean areAllVotersRunning() {
    for (SimulatedProcess process : cluster.getRunningProcesses()) {
      List<MemberInfo> voters =
          process.getClusterStatus().members().stream().filter(MemberInfo::isVoter).toList();
      if (voters.size() < 3
          || voters.stream().anyMatch(voter -> cluster.findProcess(voter.memberId()) == null)) {
        return false;
      }
    }
    return true;
  }
}
