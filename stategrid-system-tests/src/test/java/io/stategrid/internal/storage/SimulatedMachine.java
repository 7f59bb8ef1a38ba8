package io.stategrid.internal.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.Durability;
import io.stategrid.GridConfig;
import io.stategrid.GridException;
import io.stategrid.internal.config.Capacities;
import io.stategrid.testkit.simulation.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.agrona.collections.MutableLong;

/** A simulated disk and its clock. */
final class SimulatedMachine {
  private static final long CYCLE_NS = 250_000;

  /** Referenced so that its level is not collected. The injected faults would log thousands. */
  private static final Logger STORAGE_LOGGER = Logger.getLogger(Disk.class.getPackageName());

  static {
    STORAGE_LOGGER.setLevel(Level.OFF);
  }

  interface FileEditor {
    void editFile(DiskFile file) throws IOException;
  }

  final SplittableRandom random;
  final SimulatedDisk disk;
  Capacities capacities = Capacities.SMALL;
  private final MutableLong nowNs;

  SimulatedMachine(long seed) {
    random = new SplittableRandom(seed);
    nowNs = new MutableLong(1);
    disk = new SimulatedDisk(nowNs::get, random);
  }

  private SimulatedMachine(SimulatedMachine original) {
    random = original.random;
    nowNs = original.nowNs;
    disk = original.disk.copyWithMemory();
    capacities = original.capacities;
  }

  /** Returns a machine with the same clock, and copies of the files and the staging memory. */
  SimulatedMachine copyMachine() {
    return new SimulatedMachine(this);
  }

  StorageProcess startProcess(Durability durability) {
    return startProcess(StorageProcess.createConfig(durability));
  }

  StorageProcess startProcess(GridConfig config) {
    return new StorageProcess(config, disk.open(), capacities, random, this::startCycle);
  }

  List<String> listSegments() {
    return disk.listFiles().stream().filter(name -> name.matches("log-\\p{XDigit}+")).toList();
  }

  /** Returns a file's content while no process runs. */
  ByteBuffer readFile(String name) {
    ByteBuffer content = MirroredFile.allocateBuffer(1 << 16);
    editFile(name, file -> file.read(0, content));
    return content.flip();
  }

  /** Returns the content of every file by name while no process runs. */
  Map<String, ByteBuffer> readFiles() {
    return disk.listFiles().stream().collect(Collectors.toMap(name -> name, this::readFile));
  }

  /** Makes the header of each file invalid. */
  void corruptFiles(String... names) {
    for (String name : names) {
      editFile(name, file -> file.write(9, ByteBuffer.wrap(new byte[] {77})));
    }
  }

  void setFormatVersion(int formatVersion, String... fileNames) {
    for (String fileName : fileNames) {
      ByteBuffer content = readFile(fileName).putInt(4, formatVersion);
      CRC32C checksum = new CRC32C();
      checksum.update(content.slice(4, 16 + content.getInt(16)));
      content.putInt(0, (int) checksum.getValue());
      editFile(
          fileName,
          file -> {
            file.write(0, content);
            file.sync();
          });
    }
  }

  /** Asserts that a start is refused with {@code expectedText}, and changes no file. */
  void assertRefusedUnchanged(GridConfig config, String expectedText) {
    Map<String, ByteBuffer> expectedFiles = readFiles();
    assertRefused(config, expectedText);
    assertEquals(expectedFiles, readFiles());
  }

  void assertRefused(GridConfig config, String expectedText) {
    String message =
        String.valueOf(assertThrows(GridException.class, () -> startProcess(config)).getMessage());
    assertTrue(message.contains("dataDirectory=") && message.contains(expectedText), message);
    assertFalse(disk.isOpen());
  }

  /** Changes a file while no process runs. */
  void editFile(String name, FileEditor editor) {
    try (Disk access = disk.open();
        DiskFile file = access.openFile(name)) {
      editor.editFile(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long startCycle() {
    nowNs.addAndGet(CYCLE_NS);
    disk.doWork();
    return nowNs.get();
  }
}
