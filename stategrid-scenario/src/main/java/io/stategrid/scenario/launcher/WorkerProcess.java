package io.stategrid.scenario.launcher;

import io.stategrid.cli.RunException;
import io.stategrid.scenario.worker.Command;
import io.stategrid.scenario.worker.ControlChannel;
import io.stategrid.scenario.worker.Event;
import io.stategrid.scenario.worker.Event.Stage;
import io.stategrid.scenario.worker.Signals;
import io.stategrid.scenario.worker.WorkerSpec;
import java.io.IOException;
import java.io.Serializable;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * One incarnation of a worker, as its launcher sees it. Commands are queued and sent by a thread of
 * their own, so a worker that is starting or paused never blocks the launcher.
 */
final class WorkerProcess {
  private static final Duration LAST_EVENT_TIMEOUT = Duration.ofMillis(500);

  private final int processIndex;
  private final Process process;
  private final BlockingQueue<Serializable> outbox = new LinkedBlockingQueue<>();
  private Stage stage = Stage.STARTED;
  private boolean isExitExpected;

  /** Is called from a background thread: with each event in order, and last with the exit. */
  interface Listener {
    void onEvent(WorkerProcess worker, Event event);

    void onExit(WorkerProcess worker, int exitCode);
  }

  private WorkerProcess(WorkerSpec spec, Process process) {
    this.process = process;
    processIndex = spec.processIndex();
    outbox.add(spec);
  }

  static WorkerProcess startWorker(
      WorkerFactory factory, WorkerSpec spec, Path controlSocket, Listener listener) {
    try {
      ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
      server.bind(UnixDomainSocketAddress.of(controlSocket));
      WorkerProcess worker =
          new WorkerProcess(spec, factory.startJvm(spec.processIndex(), controlSocket));
      Thread receiver = Thread.startVirtualThread(() -> worker.receiveEvents(server, listener));
      Thread.startVirtualThread(() -> worker.reportExit(receiver, listener));
      return worker;
    } catch (IOException e) {
      throw new RunException("cannot start process " + spec.processIndex(), e);
    }
  }

  int getProcessIndex() {
    return processIndex;
  }

  void setStage(Stage stage) {
    this.stage = stage;
  }

  boolean hasReached(Stage expected) {
    return stage.compareTo(expected) >= 0;
  }

  boolean isExitExpected() {
    return isExitExpected;
  }

  void expectExit() {
    isExitExpected = true;
  }

  void sendCommand(Command command) {
    outbox.add(command);
  }

  void setPaused(boolean isPaused) {
    Signals.setPaused(process, isPaused);
  }

  /** Sends SIGKILL. Any thread may call this. */
  void killProcess() {
    process.destroyForcibly();
  }

  void waitForExit() {
    process.onExit().join();
  }

  private void receiveEvents(ServerSocketChannel server, Listener listener) {
    try (server;
        ControlChannel channel = new ControlChannel(server.accept())) {
      Thread sender = Thread.startVirtualThread(() -> sendCommands(channel));
      try {
        while (true) {
          listener.onEvent(this, channel.receive(Event.class));
        }
      } finally {
        sender.interrupt();
      }
    } catch (IOException _) {
      // The worker has exited, which reportExit tells the listener.
    }
  }

  private void sendCommands(ControlChannel channel) {
    try {
      while (true) {
        channel.send(outbox.take());
      }
    } catch (InterruptedException _) {
      // The worker has exited.
    }
  }

  private void reportExit(Thread receiver, Listener listener) {
    waitForExit();
    try {
      // A worker that never connected leaves the receiver in accept.
      if (!receiver.join(LAST_EVENT_TIMEOUT)) {
        receiver.interrupt();
        receiver.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    listener.onExit(this, process.exitValue());
  }
}
