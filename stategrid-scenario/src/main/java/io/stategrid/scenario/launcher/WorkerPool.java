package io.stategrid.scenario.launcher;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.stategrid.cli.RunException;
import io.stategrid.cli.operator.FileTrees;
import io.stategrid.scenario.definition.Fault.Disk;
import io.stategrid.scenario.fault.IoFaults;
import io.stategrid.scenario.fault.ProcessControl;
import io.stategrid.scenario.worker.Command;
import io.stategrid.scenario.worker.Event;
import io.stategrid.scenario.worker.Event.Stage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The workers of this machine. All state belongs to the launcher's thread; background threads hand
 * it tasks, which {@link #runTasks} executes. Only {@link #killAll} may be called from elsewhere.
 */
final class WorkerPool implements ProcessControl {
  private final WorkerFactory factory;
  private final RunDirectories directories;
  private final Set<Integer> localProcesses;
  private final BiConsumer<Integer, Event> eventHandler;
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final Map<Integer, WorkerProcess> workers = new ConcurrentSkipListMap<>();
  private final Map<Integer, IoFaults> ioFaults = new HashMap<>();

  /** The processes to start once they have exited and their directory is ready. */
  private final Map<Integer, Disk> pendingStarts = new HashMap<>();

  private final Set<Integer> processesWithBusyDisk = new HashSet<>();
  private final List<String> failures = new ArrayList<>();
  private final BusyThreads busyThreads = new BusyThreads();
  private boolean isRejoining;
  private @Nullable Command loadCommand;
  private volatile boolean isClosed;

  private final WorkerProcess.Listener listener =
      new WorkerProcess.Listener() {
        @Override
        public void onEvent(WorkerProcess worker, Event event) {
          tasks.add(() -> handleEvent(worker, event));
        }

        @Override
        public void onExit(WorkerProcess worker, int exitCode) {
          tasks.add(() -> handleExit(worker, exitCode));
        }
      };

  /** {@code eventHandler} gets each event with its process index, on the launcher's thread. */
  WorkerPool(
      WorkerFactory factory,
      RunDirectories directories,
      List<Integer> localProcesses,
      boolean isRejoining,
      BiConsumer<Integer, Event> eventHandler) {
    this.factory = factory;
    this.directories = directories;
    this.localProcesses = Set.copyOf(localProcesses);
    this.isRejoining = isRejoining;
    this.eventHandler = eventHandler;
  }

  /** Waits up to {@code timeoutNs} for a task, and runs all that are waiting. */
  void runTasks(long timeoutNs) {
    try {
      for (Runnable task = tasks.poll(timeoutNs, NANOSECONDS); task != null; task = tasks.poll()) {
        task.run();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RunException("the run was interrupted", e);
    }
  }

  /** Returns the workers that have not been told to stop, in order of their process index. */
  List<WorkerProcess> getRunningWorkers() {
    return workers.values().stream().filter(worker -> !worker.isExitExpected()).toList();
  }

  /** Returns whether every worker has reached a stage, and none is about to exit or start. */
  boolean haveAllReached(Stage stage) {
    return pendingStarts.isEmpty()
        && workers.values().stream()
            .allMatch(worker -> worker.hasReached(stage) && !worker.isExitExpected());
  }

  boolean isEmpty() {
    return workers.isEmpty();
  }

  /** Returns a message for each worker that has failed for a reason other than a violation. */
  List<String> getFailures() {
    return List.copyOf(failures);
  }

  /** Starts the load in every worker, and in each later one as soon as it has joined. */
  void startLoad(long startNs) {
    Command command = new Command.RunLoad(startNs);
    loadCommand = command;
    isRejoining = true;
    getRunningWorkers().forEach(worker -> worker.sendCommand(command));
  }

  /** Tells every worker to write its history and exit, without a handover. */
  void stopAll() {
    pendingStarts.clear();
    getRunningWorkers().forEach(worker -> requestStop(worker, false));
  }

  /** Kills every worker, waits for their exits, and starts no more. */
  synchronized void killAll() {
    isClosed = true;
    busyThreads.stopAll();
    workers.values().forEach(WorkerProcess::killProcess);
    workers.values().forEach(WorkerProcess::waitForExit);
  }

  @Override
  public void startProcess(int processIndex, Disk disk) {
    if (localProcesses.contains(processIndex)) {
      pendingStarts.put(processIndex, disk);
      continueStart(processIndex);
    }
  }

  @Override
  public void killProcess(int processIndex) {
    pendingStarts.remove(processIndex);
    applyToWorker(
        processIndex,
        worker -> {
          worker.expectExit();
          worker.killProcess();
        });
  }

  @Override
  public void requestLeave(int processIndex) {
    pendingStarts.remove(processIndex);
    applyToWorker(processIndex, worker -> requestStop(worker, true));
  }

  @Override
  public void setPaused(int processIndex, boolean isPaused) {
    applyToWorker(processIndex, worker -> worker.setPaused(isPaused));
  }

  @Override
  public void setIoFaults(int processIndex, IoFaults faults) {
    ioFaults.put(processIndex, faults);
    applyToWorker(processIndex, worker -> worker.sendCommand(new Command.SetIoFaults(faults)));
  }

  @Override
  public void addBusyThreads(List<Integer> processIndexes, int threadCount) {
    if (processIndexes.stream().anyMatch(localProcesses::contains)) {
      busyThreads.addThreads(threadCount);
    }
  }

  @Override
  public void setHalted(int processIndex, int occurrenceIndex, boolean isHalted) {
    applyToWorker(
        processIndex,
        worker -> worker.sendCommand(new Command.SetHalted(occurrenceIndex, isHalted)));
  }

  private void applyToWorker(int processIndex, Consumer<WorkerProcess> action) {
    WorkerProcess worker = workers.get(processIndex);
    if (worker != null) {
      action.accept(worker);
    }
  }

  private static void requestStop(WorkerProcess worker, boolean isGraceful) {
    worker.expectExit();
    worker.sendCommand(new Command.Stop(isGraceful));
  }

  private void continueStart(int processIndex) {
    Disk disk = pendingStarts.get(processIndex);
    if (disk == null
        || workers.containsKey(processIndex)
        || processesWithBusyDisk.contains(processIndex)) {
      return;
    }
    if (disk == Disk.KEEP) {
      pendingStarts.remove(processIndex);
      startWorker(processIndex);
    } else {
      pendingStarts.put(processIndex, Disk.KEEP);
      processesWithBusyDisk.add(processIndex);
      Thread.ofPlatform().daemon().start(() -> replaceDisk(processIndex, disk));
    }
  }

  /** Runs in the background, because a slow copy must not delay the end of a pause. */
  private void replaceDisk(int processIndex, Disk disk) {
    Path directory = directories.getDataDirectory(processIndex);
    try {
      if (disk == Disk.OLD) {
        FileTrees.replaceTree(directories.getOldDataDirectory(processIndex), directory);
      } else {
        FileTrees.deleteTree(directory);
      }
    } catch (RunException e) {
      tasks.add(() -> failures.add(String.valueOf(e.getMessage())));
    }
    tasks.add(() -> {
      processesWithBusyDisk.remove(processIndex);
      continueStart(processIndex);
    });
  }

  private synchronized void startWorker(int processIndex) {
    if (isClosed) {
      throw new RunException("the run was stopped");
    }
    // Socket files outlive their launcher, so a rejoining one continues the numbering.
    int incarnation = 0;
    while (Files.exists(directories.getControlSocket(processIndex, incarnation))) {
      incarnation++;
    }
    IoFaults faults = ioFaults.getOrDefault(processIndex, IoFaults.NONE);
    workers.put(
        processIndex,
        WorkerProcess.startWorker(
            factory,
            factory.createSpec(processIndex, incarnation, isRejoining, faults),
            directories.getControlSocket(processIndex, incarnation),
            listener));
  }

  private void handleEvent(WorkerProcess worker, Event event) {
    if (event instanceof Event.StageReached(Stage stage)) {
      worker.setStage(stage);
      if (stage == Stage.JOINED && loadCommand != null && !worker.isExitExpected()) {
        worker.sendCommand(loadCommand);
      }
    } else if (event instanceof Event.Failed(String message, boolean isViolation)) {
      worker.expectExit();
      if (!isViolation) {
        addFailure(worker, "failed: " + message);
      }
    }
    eventHandler.accept(worker.getProcessIndex(), event);
  }

  private void handleExit(WorkerProcess worker, int exitCode) {
    workers.remove(worker.getProcessIndex());
    if (!worker.isExitExpected() && !isClosed) {
      String message = "exited with code " + exitCode;
      addFailure(worker, message);
      eventHandler.accept(worker.getProcessIndex(), new Event.Failed(message, false));
    }
    continueStart(worker.getProcessIndex());
  }

  private void addFailure(WorkerProcess worker, String message) {
    int processIndex = worker.getProcessIndex();
    failures.add(
        "process %d %s (see %s)"
            .formatted(processIndex, message, directories.getLogFile(processIndex)));
  }
}
