package io.stategrid.testkit.simulation.seeded;

import io.stategrid.ClusterStatus;
import io.stategrid.Durability;
import io.stategrid.GridConfig;
import io.stategrid.Processor;
import io.stategrid.Table;
import io.stategrid.testkit.simulation.ProcessListener;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.seeded.FaultModel.Damage;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deploys a wrong build to one process for a while, and checks the catalog's promises (I17): a
 * conflicting build is never admitted, and a build without the processor stops no calls.
 */
final class DeclarationFaults implements ProcessListener {
  /** How the build differs from that of the other processes. */
  private enum Build {
    OTHER_SETTING,
    SHORTER_RETENTION,
    OTHER_ARGUMENTS,
    NO_PROCESSOR,
    /** Each of the two extensions is compatible with the original, but not with the other. */
    FIRST_EXTENSION,
    SECOND_EXTENSION
  }

  record FirstExtension(long quantity, long price) {}

  record SecondExtension(long quantity, String venue) {}

  private final FaultContext context;
  private final Consumer<SimulatedProcess> restarter;

  /** The processes that the member list may still hold without the processor. */
  private final Set<SimulatedProcess> ineligibleProcesses = new HashSet<>();

  private @Nullable SimulatedProcess faultyProcess;
  private Build build = Build.NO_PROCESSOR;
  private @Nullable Build admittedExtension;
  private List<Processor<?, ?>> processors = List.of();

  DeclarationFaults(FaultContext context, Consumer<SimulatedProcess> restarter) {
    this.context = context;
    this.restarter = restarter;
  }

  /** Adds the declarations that {@code model} makes, as the build of {@code process} has them. */
  void configureProcess(
      SimulatedProcess process, GridConfig.Builder builder, Consumer<GridConfig.Builder> model) {
    if (!process.equals(faultyProcess)) {
      model.accept(builder);
      return;
    }
    GridConfig.Builder originalBuilder = builder.build().toBuilder();
    model.accept(originalBuilder);
    GridConfig original = originalBuilder.build();
    processors = original.getProcessors();
    builder.setMaxReadLead(original.getMaxReadLead());
    original.getTables().forEach(table -> builder.addTable(changeTable(table)));
    switch (build) {
      case OTHER_SETTING -> changeSetting(builder, original);
      case FIRST_EXTENSION -> builder.addTable(Table.of("extended", FirstExtension.class));
      case SECOND_EXTENSION -> builder.addTable(Table.of("extended", SecondExtension.class));
      case SHORTER_RETENTION, OTHER_ARGUMENTS, NO_PROCESSOR -> {}
    }
    if (build != Build.NO_PROCESSOR) {
      processors.forEach(processor -> builder.addProcessor(changeProcessor(processor)));
    }
  }

  void deployConflictingBuild(SimulatedProcess target) {
    deployBuild(
        target,
        context.random.drawElement(
            List.of(Build.OTHER_SETTING, Build.SHORTER_RETENTION, Build.OTHER_ARGUMENTS)));
  }

  /**
   * It spares what may be the last owner: a build that all owners start with removes a processor.
   */
  void deployBuildWithoutProcessor(SimulatedProcess target) {
    SimulatedProcess primary = context.cluster.findPrimary(0);
    if (ineligibleProcesses.isEmpty() || (primary != null && !primary.equals(target))) {
      deployBuild(target, Build.NO_PROCESSOR);
    }
  }

  void deployExtendedBuild(SimulatedProcess target) {
    deployBuild(
        target, context.random.drawElement(List.of(Build.FIRST_EXTENSION, Build.SECOND_EXTENSION)));
  }

  @Override
  public void onClusterStatus(SimulatedProcess process, ClusterStatus status) {
    boolean isAdmitted =
        status.members().stream().anyMatch(each -> each.memberId() == status.localMemberId());
    if (process.equals(faultyProcess)) {
      if (isAdmitted) {
        checkAdmission(process);
      }
    } else if (process.isRunning()) {
      if (isAdmitted) {
        ineligibleProcesses.remove(process);
      }
      for (Processor<?, ?> processor : processors) {
        if (!process.getNode().getUpdateAgent().isCallable(processor)) {
          throw context.scheduler.recordFailure(
              "I17: " + process + " cannot call processor=" + processor, null);
        }
      }
    }
  }

  private void checkAdmission(SimulatedProcess process) {
    boolean isExtension = build == Build.FIRST_EXTENSION || build == Build.SECOND_EXTENSION;
    if (isExtension && admittedExtension == null) {
      admittedExtension = build;
    }
    if (build != Build.NO_PROCESSOR && build != admittedExtension) {
      throw context.scheduler.recordFailure(
          "I17: " + process + " was admitted with build=" + build, null);
    }
  }

  /** One process at a time: the agreement of all voters would change a setting legitimately. */
  private void deployBuild(SimulatedProcess target, Build newBuild) {
    if (faultyProcess != null || !context.model.tryAddFailure(target.getHost(), Damage.NONE)) {
      return;
    }
    target.kill();
    faultyProcess = target;
    build = newBuild;
    if (newBuild == Build.NO_PROCESSOR) {
      ineligibleProcesses.add(target);
    }
    target.setRefusalExpected(newBuild != Build.NO_PROCESSOR);
    context.beginFault(
        "build_with_" + newBuild.name().toLowerCase(Locale.ROOT),
        target,
        () -> revertBuild(target));
    restarter.accept(target);
  }

  private void revertBuild(SimulatedProcess target) {
    target.kill();
    target.setRefusalExpected(false);
    faultyProcess = null;
  }

  private void changeSetting(GridConfig.Builder builder, GridConfig original) {
    switch (context.random.drawInt(0, 3)) {
      case 0 ->
          builder.setDurability(
              original.getDurability() == Durability.FSYNC
                  ? Durability.PROCESS_CRASH
                  : Durability.FSYNC);
      case 1 -> builder.setMaxStaleness(Duration.ofSeconds(1));
      case 2 -> builder.setMaxReadLead(original.getMaxReadLead().plusMillis(10));
      default -> builder.setOwnersPerHost(original.getOwnersPerHost() + 1);
    }
  }

  private Table<?> changeTable(Table<?> table) {
    Duration retention = table.getRetention();
    return build == Build.SHORTER_RETENTION && retention != null
        ? Table.ofReplicasOnly(
            table.getName(),
            table.getSchema().getRecordType().asSubclass(Record.class),
            retention.dividedBy(100))
        : table;
  }

  private Processor<?, ?> changeProcessor(Processor<?, ?> processor) {
    return build == Build.OTHER_ARGUMENTS
        ? Processor.of(
            processor.getName(),
            processor.getVersion(),
            FirstExtension.class,
            FirstExtension.class,
            (_, _, _) -> {})
        : processor;
  }
}
