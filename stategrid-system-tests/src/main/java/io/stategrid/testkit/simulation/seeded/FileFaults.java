package io.stategrid.testkit.simulation.seeded;

import io.stategrid.testkit.simulation.SimulatedDisk;
import io.stategrid.testkit.simulation.SimulatedProcess;
import io.stategrid.testkit.simulation.seeded.FaultModel.Damage;
import java.util.List;

/**
 * Files that are deleted, damaged or inaccessible. Each method injects one fault at {@code target},
 * if the {@link FaultModel} allows it now. A process that has lost files keeps running until the
 * fault ends, and is then restarted.
 */
final class FileFaults {
  private static final List<String> NAME_PREFIXES = List.of("log-", "manifest-", "node-");

  private final FaultContext context;
  private final RandomSource random;
  private final CrashFaults crashes;

  FileFaults(FaultContext context, CrashFaults crashes) {
    this.context = context;
    this.random = context.random;
    this.crashes = crashes;
  }

  void deleteDirectory(SimulatedProcess target) {
    if (target.isRunning() && context.model.tryAddFailure(target.getHost(), Damage.LOSS)) {
      target.getDisk().deleteDirectory();
      context.beginFault(
          "deleted_directory",
          target,
          () -> {
            target.kill();
            crashes.eraseDisk(target);
          });
    }
  }

  /** Deletes one or all of the segments, manifests or node files. */
  void deleteFiles(SimulatedProcess target) {
    List<String> names = listFiles(target, random.drawElement(NAME_PREFIXES));
    if (target.isRunning() && !names.isEmpty() && tryAddLoss(target)) {
      List<String> deletedNames =
          random.drawBoolean(0.5) ? names : List.of(random.drawElement(names));
      deletedNames.forEach(target.getDisk()::deleteFile);
      context.beginFault(
          "deleted_files", target + " " + deletedNames, () -> restartProcess(target));
    }
  }

  /** Without fsync, a kill before the member has noticed loses the end of its log. */
  void deleteStagingMemory(SimulatedProcess target) {
    if (target.isRunning() && (crashes.getUnsyncedDamage() == Damage.NONE || tryAddLoss(target))) {
      target.getDisk().deleteStagingMemory();
      // Until its next start, the member cannot prove after a change of boot id that it lost
      // nothing.
      context.beginFault(
          "deleted_staging_ring",
          target,
          crashes.getUnsyncedDamage() == Damage.NONE ? () -> {} : target::kill);
    }
  }

  /** Flips a bit in several segments, in both manifests or in both node files. */
  void restartWithDamagedFiles(SimulatedProcess target) {
    String prefix = random.drawElement(NAME_PREFIXES);
    if (tryAddLoss(target)) {
      context.recordFault("damaged_files", target + " " + prefix);
      target.kill();
      listFiles(target, prefix).stream()
          .filter(_ -> !prefix.equals("log-") || random.drawBoolean(0.5))
          .forEach(target.getDisk()::corruptFile);
      crashes.discardOldDisk(target);
    }
  }

  /** Kills every process, each of which starts with a new boot id on a machine that has run on. */
  void restartInNewContainers() {
    crashes.killAll();
    context.recordFault("new_boot_ids", "");
    context.cluster.getProcesses().stream()
        .filter(process -> !process.isRunning())
        .forEach(process -> process.getDisk().changeBootId());
  }

  void failNodeFileWrites(SimulatedProcess target) {
    SimulatedDisk disk = target.getDisk();
    String name = "node-" + random.drawInt(0, 1);
    if (target.isRunning() && disk.listFiles().contains(name)) {
      disk.setUnwritable(name, true);
      context.beginFault("unwritable_node_file", target, () -> disk.setUnwritable(name, false));
    }
  }

  private boolean tryAddLoss(SimulatedProcess target) {
    boolean isAllowed = context.model.tryAddFailure(target.getHost(), Damage.ROLLBACK_OR_LOSS);
    if (isAllowed) {
      crashes.recordLostData(target);
    }
    return isAllowed;
  }

  /** A directory that has lost its node files has a new id, so an earlier copy is not its own. */
  private void restartProcess(SimulatedProcess target) {
    target.kill();
    crashes.discardOldDisk(target);
  }

  private static List<String> listFiles(SimulatedProcess target, String prefix) {
    return target.getDisk().listFiles().stream()
        .filter(name -> name.startsWith(prefix) && !name.contains("."))
        .toList();
  }
}
