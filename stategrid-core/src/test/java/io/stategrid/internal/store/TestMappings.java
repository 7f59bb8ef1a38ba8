package io.stategrid.internal.store;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.platform.FileHostMappings;
import io.stategrid.internal.platform.HostMappings;
import io.stategrid.internal.platform.Mapping;
import io.stategrid.internal.platform.PreemptionPoint;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** One process's access to real mapped files, with a handler for its preemption points. */
final class TestMappings implements HostMappings, AutoCloseable {
  static final long HOST_INSTANCE_ID = 77;
  static final int CONTROL_LENGTH = 64;

  private final FileHostMappings files;
  private final Capacities.Memory capacities;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private @Nullable Runnable handler;

  TestMappings(Path directory, Capacities capacities) {
    files = new FileHostMappings(directory, "cluster", "host");
    this.capacities = capacities.memory();
  }

  /** Runs {@code handler} at each preemption point. It must not reach another of this process. */
  void setPreemptionHandler(@Nullable Runnable handler) {
    this.handler = handler;
  }

  CopyMemory createWriter(long mappingId) {
    return formatMapping(createMapping(mappingId, capacities));
  }

  CopyMemory formatMapping(Mapping mapping) {
    CopyMemory memory =
        CopyMemory.formatMapping(this, mapping, capacities, HOST_INSTANCE_ID, CONTROL_LENGTH);
    resources.add(memory);
    return memory;
  }

  CopyReader openReader(long mappingId) {
    CopyReader reader =
        CopyReader.open(this, mappingId, capacities, HOST_INSTANCE_ID, CONTROL_LENGTH);
    resources.add(Objects.requireNonNull(reader));
    return reader;
  }

  @Override
  public Mapping createMapping(long mappingId, Capacities.Memory capacities) {
    return files.createMapping(mappingId, capacities);
  }

  @Override
  public Mapping createPrivateMapping(Capacities.Memory capacities) {
    return files.createPrivateMapping(capacities);
  }

  @Override
  public long readAvailableLength() {
    return files.readAvailableLength();
  }

  @Override
  public long[] listMappings() {
    return files.listMappings();
  }

  @Override
  public @Nullable Mapping openMapping(long mappingId, Capacities.Memory capacities) {
    return files.openMapping(mappingId, capacities);
  }

  @Override
  public boolean hasLiveWriter(long mappingId) {
    return files.hasLiveWriter(mappingId);
  }

  @Override
  public PreemptionPoint getPreemptionPoint() {
    return new PreemptionPoint() {
      @Override
      public void allowPreemption() {
        if (handler != null) {
          handler.run();
        }
      }
    };
  }

  @Override
  public void close() {
    CloseHelper.closeAll(resources);
  }
}
