package io.stategrid.testkit.simulation;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.libc.Libc;
import io.stategrid.internal.platform.AddressRangePool;
import io.stategrid.internal.platform.AnonymousMapping;
import io.stategrid.internal.platform.FileMapping;
import io.stategrid.internal.platform.HostMappings;
import io.stategrid.internal.platform.Mapping;
import io.stategrid.internal.platform.PreemptionPoint;
import io.stategrid.testkit.simulation.SimulatedSharedMemory.SharedFile;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One process's view of its host's shared mappings. Each process maps a file at its own address
 * with the production code, so a reader that has not mapped an extent loads zeros.
 */
final class SimulatedMappings implements HostMappings {
  private static final int PROT_READ_WRITE = 0x3;
  private static final int MAP_PRIVATE_FIXED = 0x12;
  private static final MethodHandle MMAP =
      Libc.findFunction(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));

  private final SimulatedSharedMemory memory;
  private final Incarnation incarnation;
  private final AddressRangePool rangePool = new AddressRangePool();
  private final List<WriterMapping> writers = new ArrayList<>();

  SimulatedMappings(SimulatedSharedMemory memory, Incarnation incarnation) {
    this.memory = memory;
    this.incarnation = incarnation;
  }

  @Override
  public Mapping createMapping(long mappingId, Capacities.Memory capacities) {
    if (!incarnation.beginPlatformCall()) {
      return new AnonymousMapping(capacities);
    }
    memory.removeAbandonedFiles();
    writers.add(new WriterMapping(memory.createFile(mappingId), capacities));
    return writers.getLast();
  }

  @Override
  public Mapping createPrivateMapping(Capacities.Memory capacities) {
    removeAbandonedFiles();
    return new AnonymousMapping(capacities);
  }

  @Override
  public long readAvailableLength() {
    removeAbandonedFiles();
    return memory.getAvailableLength();
  }

  @Override
  public long[] listMappings() {
    return memory.listFiles();
  }

  @Override
  public @Nullable Mapping openMapping(long mappingId, Capacities.Memory capacities) {
    SharedFile file = memory.findFile(mappingId);
    if (file == null || file.isDeleted) {
      return null;
    }
    file.addReference();
    return new FileMapping(
        file.descriptor,
        false,
        capacities,
        rangePool,
        Runnable::run,
        () -> {
          file.removeReference();
          removeAbandonedFiles();
        });
  }

  @Override
  public boolean hasLiveWriter(long mappingId) {
    SharedFile file = memory.findFile(mappingId);
    return file != null && file.hasWriter;
  }

  @Override
  public PreemptionPoint getPreemptionPoint() {
    return new PreemptionPoint() {
      @Override
      public void allowPreemption() {
        incarnation.beginPlatformCall();
      }
    };
  }

  /** Leaves the files as they are, whatever the dead process stores while its stack unwinds. */
  void killWriters() {
    writers.forEach(WriterMapping::detachFile);
  }

  private void removeAbandonedFiles() {
    if (incarnation.isAlive()) {
      memory.removeAbandonedFiles();
    }
  }

  private final class WriterMapping implements Mapping {
    private final SharedFile file;
    private final FileMapping mapping;

    WriterMapping(SharedFile file, Capacities.Memory capacities) {
      this.file = file;
      file.addReference();
      mapping =
          new FileMapping(
              file.descriptor, true, capacities, rangePool, Runnable::run, this::releaseFile);
    }

    @Override
    public long getAddress() {
      return mapping.getAddress();
    }

    @Override
    public long extendTo(long length) {
      if (file.hasWriter) {
        file.reserveLength(length);
      }
      return mapping.extendTo(length);
    }

    @Override
    public void populateHugePage(long offset) {
      extendTo(offset + HUGE_PAGE_LENGTH);
    }

    @Override
    public void close() {
      mapping.close();
    }

    /** Maps the file copy-on-write. */
    void detachFile() {
      file.hasWriter = false;
      long length = mapping.extendTo(0);
      long result;
      try {
        result =
            (long)
                MMAP.invokeExact(
                    getAddress(), length, PROT_READ_WRITE, MAP_PRIVATE_FIXED, file.descriptor, 0L);
      } catch (Throwable cause) {
        throw Libc.wrapFailure("mmap", cause);
      }
      if (length > 0 && result != getAddress()) {
        throw new IllegalStateException("mmap of length=" + length + " bytes failed");
      }
    }

    private void releaseFile() {
      writers.remove(this);
      if (file.hasWriter) {
        memory.removeFile(file);
      }
      file.removeReference();
    }
  }
}
