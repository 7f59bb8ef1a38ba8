package io.stategrid.systemtests.stress;

import io.stategrid.internal.platform.Capacities;
import io.stategrid.internal.platform.HostMappings;
import io.stategrid.internal.platform.Mapping;
import io.stategrid.internal.platform.linux.FileHostMappings;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.CopyReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/**
 * A shared mapping with small extents, and a read-only mapping of it. One per sample would be too
 * slow to find races, so samples share one until it has grown long.
 */
final class RacedMapping {
  private static final Capacities.Memory CAPACITIES =
      new Capacities.Memory(64L << 30, false, 64 << 10, 16 << 20, 0, 0);
  private static final long MAX_USED_LENGTH = 64 << 20;

  private static @Nullable RacedMapping current;

  final CopyMemory memory;
  final CopyReader reader;
  private int referenceCount = 1;

  private RacedMapping() throws IOException {
    Path directory = Files.createTempDirectory(Path.of("/dev/shm"), "stategrid-jcstress-");
    try {
      HostMappings mappings = new FileHostMappings(directory, "cluster", "host");
      Mapping mapping = mappings.createMapping(1, CAPACITIES);
      memory = CopyMemory.formatMapping(mappings, mapping, CAPACITIES, 1, 0);
      reader = Objects.requireNonNull(CopyReader.open(mappings, 1, CAPACITIES, 1, 0));
    } finally {
      IoUtil.delete(directory.toFile(), true);
    }
  }

  /** Returns the mapping for a new sample. {@link #release} must follow. */
  static synchronized RacedMapping acquire() {
    if (current != null && current.reader.getUsedLength() > MAX_USED_LENGTH) {
      current.release();
      current = null;
    }
    if (current == null) {
      try {
        current = new RacedMapping();
      } catch (IOException cause) {
        throw new UncheckedIOException(cause);
      }
    }
    current.referenceCount++;
    return current;
  }

  void release() {
    synchronized (RacedMapping.class) {
      if (--referenceCount == 0) {
        reader.close();
        memory.close();
      }
    }
  }
}
