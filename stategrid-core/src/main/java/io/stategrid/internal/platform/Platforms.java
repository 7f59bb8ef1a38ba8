package io.stategrid.internal.platform;

import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.config.JvmOptions;
import io.stategrid.internal.failure.FailureLatch;
import io.stategrid.internal.storage.Disk;
import io.stategrid.internal.storage.NativeDisk;
import java.security.SecureRandom;
import java.util.Set;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableRingBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Opens the {@link Platform} of a real process. */
public final class Platforms {

  private Platforms() {}

  /**
   * Binds the socket and opens the ring and data directories. Closing the transport and the disk
   * releases them.
   *
   * @throws GridException if the system is unsupported, or an address or directory cannot be used
   */
  public static Platform openNative(GridConfig config) {
    requireSupportedRuntime();
    JitPreparation.startThread();
    if (config.getBindAddress().getPort() == 0) {
      throw new GridException(
          "bind_address must have a fixed port, not 0, so that other members can reach it");
    }
    LoopbackCheck.requireReachableAddress(config);
    DatagramEndpoint endpoint = SegmentingEndpoint.open(config.getBindAddress());
    HostRings rings = null;
    Disk disk = null;
    try {
      rings =
          new FileHostRings(
              config.getSharedMemoryDirectory(), config.getClusterName(), config.getHostName());
      FailureLatch failureLatch = new FailureLatch();
      disk =
          NativeDisk.open(
              config.getDataDirectory(), config.getSharedMemoryDirectory(), failureLatch);
      SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
      return new Platform(
          RawMonotonicClock.INSTANCE,
          new SystemWallClock(),
          random,
          endpoint,
          new SystemResolver(),
          rings,
          new FileHostMappings(
              config.getSharedMemoryDirectory(), config.getClusterName(), config.getHostName()),
          disk,
          new SystemMemory(),
          failureLatch,
          Capacities.selectForCoreCount(StartupThread.countProcessCores()));
    } catch (RuntimeException | Error failure) {
      endpoint.close();
      if (rings != null) {
        rings.close();
      }
      if (disk != null) {
        disk.close();
      }
      throw failure;
    }
  }

  /**
   * Sleeps with a timer slack of 1 us instead of the default 50 us, which stays set for the thread.
   * A signal can end the sleep early; an interrupt does not.
   */
  public static void sleepNs(long durationNs) {
    Sleeper.forCurrentThread().sleepNs(durationNs);
  }

  /**
   * Checks the operating system, the JVM flags and the version of Agrona.
   *
   * @throws GridException if the grid cannot run on this system
   * @throws IllegalStateException if a JVM option is missing
   */
  public static void requireSupportedRuntime() {
    String system = System.getProperty("os.name", "");
    String architecture = System.getProperty("os.arch", "");
    if (!system.equals("Linux") || !Set.of("amd64", "aarch64").contains(architecture)) {
      throw new GridException(
          "os.name=%s with os.arch=%s is not supported; StateGrid needs Linux on amd64 or aarch64"
              .formatted(system, architecture));
    }
    JvmOptions.checkExports();
    try {
      if (!isRingBounded()) {
        throw createAgronaError("an older version", null);
      }
    } catch (LinkageError cause) {
      throw createAgronaError("a version that does not link on this JDK (" + cause + ")", cause);
    }
  }

  /**
   * The application's dependencies can select an older Agrona, whose full ring accepts a message
   * that fits neither of its two free parts, and so fails a member under overload.
   */
  private static boolean isRingBounded() {
    ExpandableRingBuffer ring = new ExpandableRingBuffer(128, 128, false);
    DirectBuffer message = new UnsafeBuffer(new byte[56]);
    ring.append(message, 0, 48);
    ring.append(message, 0, 48);
    ring.consume((_, _, _, _) -> true, 1);
    try {
      return !ring.append(message, 0, 56);
    } catch (IndexOutOfBoundsException _) {
      return false;
    }
  }

  private static GridException createAgronaError(String actualVersion, @Nullable Throwable cause) {
    return new GridException(
        "StateGrid needs Agrona 2.6.1 or later, but the class path has "
            + actualVersion
            + "; manage the version of org.agrona:agrona in the application's build",
        cause);
  }
}
