package io.stategrid.scenario.history;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A directory with one history file per start of a process. A file is the 8 bytes {@code SGHIST01},
 * which end with the format version, followed by {@linkplain RecordLayout records}.
 */
public final class HistoryFiles {
  static final int HEADER_LENGTH = 8;
  private static final String HEADER = "SGHIST01";
  private static final String FILE_SUFFIX = ".history";
  private static final String RING_SUFFIX = ".ring";

  private HistoryFiles() {}

  /**
   * Maps all histories in {@code historyDirectory}. Their processes must have ended: this first
   * completes the file of each killed process from its ring, and deletes the ring.
   */
  public static List<History> load(Path historyDirectory, Path ringDirectory) {
    if (!Files.exists(historyDirectory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(historyDirectory)) {
      List<History> histories = new ArrayList<>();
      for (Path file : files.filter(f -> f.toString().endsWith(FILE_SUFFIX)).sorted().toList()) {
        String name = file.getFileName().toString().replace(FILE_SUFFIX, "");
        Path ringFile = ringDirectory.resolve(name + RING_SUFFIX);
        if (Files.exists(ringFile)) {
          try (FileChannel channel = FileChannel.open(file, WRITE)) {
            writeHeader(channel);
            HistoryRing.open(ringFile).finish(channel);
          }
          Files.delete(ringFile);
        }
        histories.add(new History(name, mapRecords(file)));
      }
      return histories;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read historyDirectory=" + historyDirectory, e);
    }
  }

  static HistorySink openSink(
      Path historyDirectory, Path ringDirectory, String name, int slotCount, int ringCapacity) {
    try {
      Path ringFile = Files.createDirectories(ringDirectory).resolve(name + RING_SUFFIX);
      // The ring is created first, so that a history file always has a fully initialized one.
      HistoryRing ring = HistoryRing.create(ringFile, slotCount, ringCapacity);
      Path file = Files.createDirectories(historyDirectory).resolve(name + FILE_SUFFIX);
      FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE);
      writeHeader(channel);
      return new FileSink(
          ring,
          ringFile,
          channel,
          index ->
              openSink(
                  historyDirectory, ringDirectory, name + "-reader-" + index, 0, ringCapacity));
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot create history %s in historyDirectory=%s and ringDirectory=%s"
              .formatted(name, historyDirectory, ringDirectory),
          e);
    }
  }

  private static void writeHeader(FileChannel channel) throws IOException {
    HistoryRing.writeFully(channel, ByteBuffer.wrap(HEADER.getBytes(US_ASCII)), 0);
  }

  private static MemorySegment mapRecords(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      if (channel.size() < HEADER_LENGTH) {
        return MemorySegment.ofArray(new byte[0]);
      }
      MemorySegment mapping =
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
      String header = US_ASCII.decode(mapping.asSlice(0, HEADER_LENGTH).asByteBuffer()).toString();
      if (!header.equals(HEADER)) {
        throw new IllegalArgumentException(
            "history file %s has header '%s', expected '%s'".formatted(file, header, HEADER));
      }
      return mapping.asSlice(HEADER_LENGTH);
    }
  }
}
