package io.stategrid.blackbox;

import io.stategrid.Grid;
import io.stategrid.GridConfig;
import io.stategrid.TerminationCause;
import io.stategrid.blackbox.Event.Method;
import io.stategrid.blackbox.Event.Type;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One application process. Arguments: the output directory, the process id, and settings as {@code
 * name=value}. It runs its load from the file {@code start} to the file {@code stop}.
 */
final class ClientMain {
  private static final AtomicBoolean IS_CLOSING = new AtomicBoolean();

  private ClientMain() {}

  static GridConfig createConfig(List<String> settings) {
    GridConfig.Builder builder =
        Gateway.MODEL.registerWith(LogModel.registerWith(GridConfig.builder()));
    settings.forEach(setting -> builder.set(setting.split("=", 2)[0], setting.split("=", 2)[1]));
    return builder.build();
  }

  static void main(String[] arguments) throws InterruptedException, IOException {
    Path directory = Path.of(arguments[0]);
    long processId = Long.parseLong(arguments[1]);
    History history = History.openFile(directory, processId);
    Thread.setDefaultUncaughtExceptionHandler(
        (_, exception) -> exitWithFailure(history, exception));
    Grid grid = Grid.join(createConfig(List.of(arguments).subList(2, arguments.length)));
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              IS_CLOSING.set(true);
              grid.close();
            }));
    Files.createFile(directory.resolve(processId + ".joined"));
    Retries.waitUntil("the start", () -> Files.exists(directory.resolve("start")));
    if (!Files.exists(directory.resolve("stop"))) {
      runLoad(grid, history, directory, processId);
    }
    LogReader reader = new LogReader(grid, history);
    for (int key = 0; key < LogModel.KEY_COUNT; key++) {
      int finalKey = key;
      Retries.waitUntil(
          "a local read of key=" + key, () -> reader.readKey(Method.MULTI_ROW, finalKey));
    }
    Files.createFile(directory.resolve(processId + ".finished"));
    TerminationCause cause = grid.getTermination().join();
    exitWithFailure(history, new IllegalStateException("terminationCause=" + cause));
  }

  private static void runLoad(Grid grid, History history, Path directory, long processId)
      throws InterruptedException {
    AtomicBoolean isRunning = new AtomicBoolean(true);
    LogClient client = new LogClient(grid, history, isRunning::get);
    Gateway gateway = new Gateway(grid, history, isRunning::get);
    String holder = Long.toString(processId);
    boolean hasAllowances = processId % 2 == 0;
    List<Runnable> loops = new ArrayList<>();
    loops.add(client::runNonBlockingCalls);
    loops.add(client::runBlockingUpdates);
    loops.add(client::runBlockingReads);
    loops.add(() -> gateway.runOrders(Method.BLOCKING, holder, hasAllowances));
    if (hasAllowances) {
      loops.add(() -> gateway.runOrders(Method.ALLOWANCE, holder, true));
    }
    if (processId % 5 == 0) {
      loops.add(client::runListener);
    }
    List<Thread> threads = loops.stream().map(Thread.ofPlatform()::start).toList();
    while (!Files.exists(directory.resolve("stop"))) {
      if (grid.getTermination().isDone()) {
        exitWithFailure(history, new IllegalStateException("the member has ended"));
      }
      Retries.sleepMs(200);
    }
    isRunning.set(false);
    for (Thread thread : threads) {
      thread.join();
    }
    gateway.closeSession();
  }

  private static void exitWithFailure(History history, Throwable exception) {
    if (!IS_CLOSING.get()) {
      System.getLogger("client").log(System.Logger.Level.ERROR, "the client has failed", exception);
      history.addEvent(Type.FAILURE, Method.BLOCKING, 0);
      Runtime.getRuntime().halt(1);
    }
  }
}
