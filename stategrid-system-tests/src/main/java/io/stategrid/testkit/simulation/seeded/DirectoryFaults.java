package io.stategrid.testkit.simulation.seeded;

import io.stategrid.testkit.simulation.SimulatedHost;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.seeded.FaultModel.Damage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Data directories that start at another address than their own, as moves or as copies. */
final class DirectoryFaults {
  private static final int MAX_PROCESSES_PER_HOST = 3;

  private final FaultContext context;
  private final CrashFaults crashes;
  private final MembershipFaults membership;
  private final Set<SimulatedProcess> movedProcesses = new HashSet<>();

  DirectoryFaults(FaultContext context, CrashFaults crashes, MembershipFaults membership) {
    this.context = context;
    this.crashes = crashes;
    this.membership = membership;
  }

  /** Restarts {@code target} at a new address, sometimes while every other process restarts. */
  void moveDirectory(SimulatedProcess target) {
    if (!movedProcesses.contains(target)
        && !membership.getSeedLayout().isPermanentSeed(target)
        && context.model.tryAddFailure(target.getHost(), Damage.MOVE)) {
      context.recordFault("moved_directory", target);
      moveProcess(target);
      if (context.random.drawBoolean(0.4)) {
        crashes.killAll();
      }
    }
  }

  /** Restarts the whole cluster at new addresses, which needs an operator and loses nothing. */
  void moveAllDirectories() {
    if (movedProcesses.isEmpty()
        && !membership.getSeedLayout().needsCommonPort()
        && context.model.tryAddMoveOfAllHosts()) {
      context.recordFault("all_directories_moved", "");
      context.cluster.getProcesses().forEach(this::moveProcess);
    }
  }

  /** Starts a new process on a copy of the directory of {@code target}, which keeps running. */
  void startCopy(SimulatedProcess target) {
    SimulatedHost host = context.random.drawElement(List.copyOf(context.cluster.getHosts()));
    if (target.isRunning()
        && host.getProcesses().size() < MAX_PROCESSES_PER_HOST
        && host.getProcesses().stream().noneMatch(membership::isRetired)
        && context.model.tryAddFailure(target.getHost(), Damage.ROLLBACK)) {
      SimulatedProcess copy = host.addProcess();
      context.recordFault("copied_directory", target + " to " + copy);
      copy.replaceDisk(target.getDisk().copyWithMemory());
      movedProcesses.add(copy);
      membership.startProcess(copy);
    }
  }

  /** Starts a new recovery period. No directory answers for a former id. */
  void resetMoves() {
    movedProcesses.clear();
  }

  private void moveProcess(SimulatedProcess process) {
    movedProcesses.add(process);
    process.kill();
    process.moveToNewAddress();
    // An earlier copy would be both old and from another address, which counts as a lost disk.
    crashes.discardOldDisk(process);
  }
}
