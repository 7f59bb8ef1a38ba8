package io.stategrid.scenario.worker;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The Linux signal calls that {@link Process} lacks. */
public final class Signals {
  private static final int SIGKILL = 9;
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;
  private static final int PR_SET_PDEATHSIG = 1;

  /** Both calls take an int and one more register, so one descriptor serves both. */
  private static final FunctionDescriptor DESCRIPTOR =
      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG);

  private static final MethodHandle KILL = findFunction("kill");
  private static final MethodHandle PRCTL = findFunction("prctl");

  private Signals() {}

  /** Stops or continues a child process; does nothing if it has exited. */
  public static void setPaused(Process process, boolean isPaused) {
    if (process.isAlive()) {
      invokeFunction(KILL, Math.toIntExact(process.pid()), isPaused ? SIGSTOP : SIGCONT);
    }
  }

  /**
   * Makes the kernel kill this process, even while it is stopped, when the thread that started it
   * ends. It holds for as long as the calling thread lives.
   */
  static void requestKillOnParentExit() {
    invokeFunction(PRCTL, PR_SET_PDEATHSIG, SIGKILL);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(String name) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), DESCRIPTOR);
  }

  /** Ignores the result: the only possible failure is a process that has just exited. */
  private static void invokeFunction(MethodHandle function, int first, long second) {
    try {
      int _ = (int) function.invokeExact(first, second);
    } catch (Throwable e) {
      throw new IllegalStateException("the call with (" + first + ", " + second + ") failed", e);
    }
  }
}
