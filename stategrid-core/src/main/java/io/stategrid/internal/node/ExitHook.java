package io.stategrid.internal.node;

import io.stategrid.internal.execution.CallWatchdog;
import java.util.Arrays;

/** Delays an exit of the JVM that a processor has started, until the cluster knows of that call. */
final class ExitHook {
  private final Thread thread;

  ExitHook(AgentThread agent, CallWatchdog callWatchdog) {
    thread =
        Thread.ofPlatform().name("stategrid-exit").unstarted(() -> reportExit(agent, callWatchdog));
  }

  void register() {
    try {
      Runtime.getRuntime().addShutdownHook(thread);
    } catch (IllegalStateException _) {
      // The JVM is exiting already, so no processor can start that.
    }
  }

  void unregister() {
    try {
      Runtime.getRuntime().removeShutdownHook(thread);
    } catch (IllegalStateException _) {
      // The JVM is exiting, so the hook keeps nothing reachable for long.
    }
  }

  private static void reportExit(AgentThread agent, CallWatchdog callWatchdog) {
    try {
      if (callWatchdog.getRunningProcessorName() != null
          && Arrays.stream(agent.getStackTrace()).anyMatch(ExitHook::isExitFrame)) {
        callWatchdog.reportExitingCall();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static boolean isExitFrame(StackTraceElement frame) {
    return frame.getClassName().equals(Runtime.class.getName())
        && frame.getMethodName().equals("exit");
  }
}
