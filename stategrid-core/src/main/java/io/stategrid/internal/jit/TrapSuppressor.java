package io.stategrid.internal.jit;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.jspecify.annotations.Nullable;

/**
 * Makes HotSpot's optimizing compiler (C2) also compile the branches of the grid that have not run
 * yet. By default it replaces each with an uncommon trap, so a failover would send the hot methods
 * of every member back to the interpreter at once.
 *
 * <p>C2 sums the past traps of all methods that it has inlined into a compilation, and emits no
 * more traps of a kind once that sum reaches {@code PerMethodTrapLimit}. {@link
 * TrapSuppressorInserter} starts the grid's methods with {@code suppressTraps(null)}, which
 * compiles to nothing, and {@link #recordTraps} lets that method trap often enough. Unlike the JVM
 * flag, this affects no other code. On another compiler it has no effect. See
 * journal/decisions/deoptimization.md.
 */
public final class TrapSuppressor {
  /** Exceeds HotSpot's {@code PerMethodTrapLimit} of 100. */
  private static final int TRAP_COUNT = 128;

  /** An unexpected branch, a second receiver class and a third one. */
  private static final int TRAP_KIND_COUNT = 3;

  /** C2 may inline a recursive call once, and a compiled frame traps only once. */
  private static final int CALLS_PER_FRAME = 2;

  private static final int DEPTH = TRAP_COUNT * TRAP_KIND_COUNT * CALLS_PER_FRAME;
  private static final int ATTEMPTS_PER_SLEEP = 8;

  /** Ends the wait in a JVM that runs without C2 or without its escape analysis. */
  private static final int MAX_SLEEP_COUNT = 2000;

  /** The call sites of {@link #suppressTraps} need three receiver classes. */
  private interface Receiver {
    void receive();
  }

  private static final class FirstReceiver implements Receiver {
    @Override
    public void receive() {}
  }

  private static final class SecondReceiver implements Receiver {
    @Override
    public void receive() {}
  }

  private static final class ThirdReceiver implements Receiver {
    @Override
    public void receive() {}
  }

  /** Selects the branch and the receivers of one call of {@link #suppressTraps}. */
  public static final class Probe {
    final boolean returnsEarly;
    final Receiver monomorphic;
    final Receiver bimorphic;

    private Probe(boolean returnsEarly, Receiver monomorphic, Receiver bimorphic) {
      this.returnsEarly = returnsEarly;
      this.monomorphic = monomorphic;
      this.bimorphic = bimorphic;
    }
  }

  private TrapSuppressor() {}

  /** Does nothing if {@code probe} is null. Its bytecode must be short enough to be inlined. */
  public static void suppressTraps(@Nullable Probe probe) {
    if (probe != null && !probe.returnsEarly) {
      probe.monomorphic.receive();
      probe.bimorphic.receive();
    }
  }

  /**
   * Has C2 compile {@link #callProbes}, and traps in it. Returns false if C2 has not done that.
   *
   * @param sleeper waits for about a millisecond
   */
  public static boolean recordTraps(Runnable sleeper) {
    if (!(ManagementFactory.getThreadMXBean() instanceof ThreadMXBean threads)
        || !threads.isThreadAllocatedMemorySupported()
        || !threads.isThreadAllocatedMemoryEnabled()) {
      return false;
    }
    Receiver first = new FirstReceiver();
    Receiver second = new SecondReceiver();
    Receiver third = new ThirdReceiver();
    Probe[] expected = fillProbes(new Probe(false, first, first), new Probe(false, first, second));
    Probe[] unexpected =
        fillProbes(
            new Probe(true, first, first),
            new Probe(false, second, first),
            new Probe(false, first, third));
    for (int sleepCount = 0; sleepCount < MAX_SLEEP_COUNT; sleepCount++) {
      for (int attempt = 0; attempt < ATTEMPTS_PER_SLEEP; attempt++) {
        suppressTraps(null); // As every other caller does.
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
        callProbes(expected, 0);
        if (threads.getCurrentThreadAllocatedBytes() == allocatedBytes) {
          callProbes(unexpected, 0);
          return true;
        }
      }
      sleeper.run();
    }
    return false;
  }

  /**
   * The first trap discards the compiled code only for later calls, so each frame that is already
   * on the stack traps too. Only C2 removes the array, which shows that it has compiled this.
   */
  private static void callProbes(Probe[] probes, int depth) {
    int[] nextDepth = {depth + 1};
    if (nextDepth[0] < probes.length) {
      callProbes(probes, nextDepth[0]);
    }
    suppressTraps(probes[depth]);
  }

  private static Probe[] fillProbes(Probe... kinds) {
    Probe[] probes = new Probe[DEPTH];
    for (int depth = 0; depth < DEPTH; depth++) {
      probes[depth] = kinds[depth / CALLS_PER_FRAME % kinds.length];
    }
    return probes;
  }
}
