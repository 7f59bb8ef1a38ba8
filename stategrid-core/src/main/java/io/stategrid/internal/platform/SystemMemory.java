package io.stategrid.internal.platform;

import com.sun.management.OperatingSystemMXBean;
import io.stategrid.GridException;
import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.libc.Libc.SystemCall;
import io.stategrid.internal.libc.NativeMemory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/** The memory of this machine and container when the member starts, and this process's usage. */
public final class SystemMemory implements MachineMemory {
  /** A process id of the kernel is not unique among containers. */
  private static final long PROCESS_ID = new SecureRandom().nextLong();

  /** The message ring and the staging ring, which are in shared memory. */
  private static final long RING_BYTES = 41L << 20;

  /** An owner's rings, log tails and older row versions, and the JVM outside its heap; measured. */
  private static final long NON_HEAP_BYTES = 192L << 20;

  private static final long PAGE_LENGTH = UnsafeApi.pageSize();

  private final Libc libc = new Libc();
  private final MemorySegment statisticsPath =
      Libc.encodePath(NativeMemory.ALLOCATOR, Path.of("/proc/self/statm"));
  private final MemorySegment statistics = NativeMemory.ALLOCATOR.allocate(256);
  private final UnsafeBuffer text = new UnsafeBuffer(statistics.asByteBuffer());
  private final long hostBytes = readHostBytes();
  private final List<Cgroup> cgroups =
      CgroupLimits.readLimitedCgroups(Path.of("/proc/self"), hostBytes);
  private final long containerBytes =
      cgroups.stream()
          .mapToLong(Cgroup::limitBytes)
          .reduce(
              ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
                  .getTotalMemorySize(),
              Math::min);
  private long residentBytes;

  @Override
  public long getHostBytes() {
    return hostBytes;
  }

  @Override
  public long getContainerBytes() {
    return containerBytes;
  }

  @Override
  public List<Cgroup> getCgroups() {
    return cgroups;
  }

  @Override
  public long getProcessId() {
    return PROCESS_ID;
  }

  /** Returns the previous value while the process is at its limit of file descriptors. */
  @Override
  public long readResidentBytes(long sharedCopyBytes) {
    int descriptor = libc.openFile(statisticsPath, Libc.O_RDONLY);
    if (descriptor >= 0) {
      int length =
          libc.invoke(SystemCall.READ, descriptor, statistics.address(), text.capacity(), 0, 0);
      libc.closeDescriptor(descriptor);
      if (length > 0) {
        residentBytes = parseAnonymousPageCount() * PAGE_LENGTH + RING_BYTES;
      }
    }
    return residentBytes + sharedCopyBytes;
  }

  @Override
  public long getReservedBytes() {
    return Math.min(Runtime.getRuntime().maxMemory(), hostBytes) + NON_HEAP_BYTES;
  }

  /**
   * The second field counts the resident pages, and the third those of them that belong to files.
   */
  private long parseAnonymousPageCount() {
    int residentOffset = findNextField(0);
    int fileOffset = findNextField(residentOffset);
    return parseField(residentOffset) - parseField(fileOffset);
  }

  private long parseField(int offset) {
    return text.parseNaturalLongAscii(offset, findNextField(offset) - 1 - offset);
  }

  private int findNextField(int offset) {
    int end = offset;
    while (text.getByte(end) != ' ') {
      end++;
    }
    return end + 1;
  }

  /** Reads the first line of /proc/meminfo, which is MemTotal in KiB. */
  private static long readHostBytes() {
    try {
      String line = Files.readAllLines(Path.of("/proc/meminfo")).getFirst();
      return Long.parseLong(line.replaceAll("\\D", "")) << 10;
    } catch (IOException exception) {
      throw new GridException("cannot read /proc/meminfo: " + exception, exception);
    }
  }
}
