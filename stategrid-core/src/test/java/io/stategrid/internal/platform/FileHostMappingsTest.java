package io.stategrid.internal.platform;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.libc.Libc;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileHostMappingsTest {
  private static final Capacities.Memory SMALL = Capacities.SMALL.memory();
  private static final long EXTENT_LENGTH = Mapping.HUGE_PAGE_LENGTH;

  private final Path directory;
  private final Path hostDirectory;
  private final FileHostMappings mappings;

  FileHostMappingsTest(@TempDir Path directory) {
    this.directory = directory;
    hostDirectory = new RingDirectory(directory, "cluster", "host").getPath();
    mappings = new FileHostMappings(directory, "cluster", "host");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readerLoadsZerosBeyondAllocatedExtentsAndAfterClose(boolean usesHugePages) {
    Capacities.Memory capacities = usesHugePages ? Capacities.STANDARD.memory() : SMALL;
    try (Mapping writer = mappings.createMapping(-5, capacities);
        Mapping reader = Objects.requireNonNull(mappings.openMapping(-5, capacities))) {
      assertEquals(2 * EXTENT_LENGTH, writer.extendTo(2 * EXTENT_LENGTH));
      UnsafeApi.putLong(writer.getAddress() + EXTENT_LENGTH, 42);
      assertEquals(EXTENT_LENGTH, reader.extendTo(EXTENT_LENGTH));
      assertEquals(0, UnsafeApi.getLong(reader.getAddress() + EXTENT_LENGTH));

      assertEquals(2 * EXTENT_LENGTH, reader.extendTo(Long.MAX_VALUE));
      assertEquals(42, UnsafeApi.getLong(reader.getAddress() + EXTENT_LENGTH));
      long lastOffset = capacities.poolLength() + Mapping.GUARD_LENGTH - Long.BYTES;
      assertEquals(0, UnsafeApi.getLong(reader.getAddress() + lastOffset));

      closeMapping(reader);
      reader.extendTo(Long.MAX_VALUE);
      assertEquals(0, UnsafeApi.getLong(reader.getAddress() + EXTENT_LENGTH));
    }
  }

  @Test
  void closeLeavesRestOfLongMappingToExecutor() {
    Libc libc = new Libc();
    List<Runnable> tasks = new ArrayList<>();
    AddressRangePool rangePool = new AddressRangePool();
    long offset = FileMapping.MAX_DIRECT_RELEASE_LENGTH;
    try (Mapping writer = mappings.createMapping(1, SMALL)) {
      writer.extendTo(offset + Long.BYTES);
      UnsafeApi.putLong(writer.getAddress() + offset, 42);
      int descriptor = libc.openFile(getFile(1), Libc.O_RDONLY);
      Mapping reader =
          new FileMapping(
              descriptor,
              false,
              SMALL,
              rangePool,
              tasks::add,
              () -> libc.closeDescriptor(descriptor));
      reader.extendTo(Long.MAX_VALUE);
      reader.close();
      assertEquals(42, UnsafeApi.getLong(reader.getAddress() + offset));
      long rangeLength = SMALL.poolLength() + Mapping.GUARD_LENGTH + EXTENT_LENGTH;
      assertNotEquals(reader.getAddress(), rangePool.acquireRange(rangeLength).getAddress());
      tasks.getFirst().run();
      assertEquals(reader.getAddress(), rangePool.acquireRange(rangeLength).getAddress());
      assertEquals(0, UnsafeApi.getLong(reader.getAddress() + offset));
    }
  }

  @Test
  void successiveMappingsReuseAddressSpaceWithoutGarbageCollection() {
    List<Mapping> reachableMappings = new ArrayList<>();
    for (int mappingId = 1; mappingId <= 10; mappingId++) {
      try (Mapping writer = mappings.createMapping(mappingId, SMALL);
          Mapping reader = Objects.requireNonNull(mappings.openMapping(mappingId, SMALL))) {
        reachableMappings.addAll(List.of(writer, reader));
        assertEquals(0, UnsafeApi.getLong(reader.getAddress()));
        writer.extendTo(Long.BYTES);
        UnsafeApi.putLong(writer.getAddress(), mappingId);
        reader.extendTo(Long.BYTES);
        assertEquals(mappingId, UnsafeApi.getLong(reader.getAddress()));
      }
    }
    assertEquals(2, reachableMappings.stream().map(Mapping::getAddress).distinct().count());
  }

  @Test
  void readerDoesNotMapExtentWithHoles() throws IOException {
    try (Mapping writer = mappings.createMapping(1, Capacities.STANDARD.memory());
        Mapping reader =
            Objects.requireNonNull(mappings.openMapping(1, Capacities.STANDARD.memory()));
        RandomAccessFile file = new RandomAccessFile(getFile(1).toFile(), "rw")) {
      writer.extendTo(1);
      file.setLength(2 * EXTENT_LENGTH);
      assertEquals(EXTENT_LENGTH, reader.extendTo(2 * EXTENT_LENGTH));
    }
  }

  @Test
  void listsMappingOnlyOnItsHostUntilWriterClosesIt() throws IOException {
    FileHostMappings otherHost = new FileHostMappings(directory, "cluster", "other");
    try (Mapping _ = mappings.createMapping(-1, SMALL);
        Mapping _ = mappings.createMapping(7, SMALL)) {
      assertArrayEquals(new long[] {-1, 7}, mappings.listMappings());
      assertEquals(
          PosixFilePermissions.fromString("rw-------"), Files.getPosixFilePermissions(getFile(7)));
      assertArrayEquals(new long[0], otherHost.listMappings());
      assertNull(otherHost.openMapping(7, SMALL));
      assertThrows(SharedMemoryException.class, () -> mappings.createMapping(7, SMALL));
    }
    try (Stream<Path> files = Files.list(directory)) {
      assertEquals(0, files.count());
    }
  }

  @Test
  void writerIsLiveUntilItClosesAlsoAfterItsFileWasDeleted() throws IOException {
    Mapping writer = mappings.createMapping(1, SMALL);
    try (Mapping _ = Objects.requireNonNull(mappings.openMapping(1, SMALL))) {
      Files.delete(getFile(1));
      assertTrue(mappings.hasLiveWriter(1));
      writer.close();
      assertFalse(mappings.hasLiveWriter(1));
    }
  }

  @Test
  void startOfAMemberRemovesTheCopiesOfCrashedHosts() throws IOException {
    Path otherHostDirectory = Files.createDirectories(hostDirectory.resolveSibling("container"));
    Files.createFile(otherHostDirectory.resolve(getFile(1).getFileName()));
    Files.createDirectories(hostDirectory);
    Files.createFile(getFile(2));

    try (FileHostRings rings = new FileHostRings(directory, "cluster", "host")) {
      rings.createRing(1);
      assertArrayEquals(new long[0], mappings.listMappings());
      assertFalse(Files.exists(otherHostDirectory));
    }
  }

  @Test
  void removesFileOfDeadWriterWhenMappingIsCreatedOrClosed() throws IOException {
    Files.createDirectories(hostDirectory);
    Files.createFile(getFile(1));
    try (Mapping _ = mappings.createMapping(2, SMALL)) {
      assertArrayEquals(new long[] {2}, mappings.listMappings());
      Files.createFile(getFile(3));
      Objects.requireNonNull(mappings.openMapping(3, SMALL)).close();
      assertArrayEquals(new long[] {2}, mappings.listMappings());
    }
  }

  @Test
  void refusesGrowthBeyondFreeSpaceAndStaysUsable() throws IOException {
    long length = Long.highestOneBit(Files.getFileStore(directory).getTotalSpace()) * 2;
    try (Mapping writer =
        mappings.createMapping(1, new Capacities.Memory(length, false, 0, 0, 0, 0, 0))) {
      SharedMemoryException failure =
          assertThrows(SharedMemoryException.class, () -> writer.extendTo(length));
      assertTrue(String.valueOf(failure.getMessage()).contains("must remain"), failure::toString);
      assertEquals(EXTENT_LENGTH, writer.extendTo(EXTENT_LENGTH));
    }
  }

  private static void closeMapping(Mapping mapping) {
    mapping.close();
  }

  private Path getFile(long mappingId) {
    return hostDirectory.resolve("%016x.copy".formatted(mappingId));
  }
}
