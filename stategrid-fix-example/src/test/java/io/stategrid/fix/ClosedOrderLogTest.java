package io.stategrid.fix;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.stategrid.fix.ClosedOrderLog.Entry;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClosedOrderLogTest {
  private static final int O_DSYNC = 0x1000;
  private static final Entry ENTRY = new Entry(42, OrderKey.ofClientId("a"));

  @TempDir Path directory;

  @Test
  void checkedEntryIsDueAgainOnlyAfterFurtherGapOrDoubt() {
    Path file = directory.resolve("closed");
    ClosedOrderLog log = new ClosedOrderLog(file);
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    log.addEntry(today, ENTRY.book(), ENTRY.key());
    for (Runnable cause :
        new Runnable[] {
          log::addReset, log::addGap, () -> log.addDueEntry(today, ENTRY.book(), ENTRY.key())
        }) {
      cause.run();
      assertEquals(Set.of(ENTRY), new ClosedOrderLog(file).readDueEntries());
      log.markChecked(ENTRY.book(), ENTRY.key());
      log.writeEntries();
      assertEquals(Set.of(), new ClosedOrderLog(file).readDueEntries());
    }
  }

  /** The file is a FIFO, so a write beyond its capacity keeps the descriptor open. */
  @Test
  void appendsWithDataSync() throws Exception {
    Path file = directory.toRealPath().resolve("closed");
    ClosedOrderLog log = new ClosedOrderLog(file);
    assertWritesWithDataSync(file, log, log::writeEntries);
  }

  @Test
  void writesReplacementWithDataSync() throws Exception {
    ClosedOrderLog log = new ClosedOrderLog(directory.resolve("closed"));
    assertWritesWithDataSync(
        directory.toRealPath().resolve("closed.new"), log, log::removeDueEntries);
  }

  private static void assertWritesWithDataSync(Path file, ClosedOrderLog log, Runnable write)
      throws Exception {
    assertEquals(0, new ProcessBuilder("mkfifo", file.toString()).start().waitFor());
    log.addEntry(LocalDate.now(ZoneOffset.UTC), 42, OrderKey.ofClientId("a".repeat(2 << 20)));
    Thread writer = Thread.ofPlatform().daemon().start(write);
    try (InputStream input = Files.newInputStream(file)) {
      var _ = input.read();
      int flags = readOpenFlags(file);
      input.transferTo(OutputStream.nullOutputStream());
      writer.join();
      assertEquals(O_DSYNC, flags & O_DSYNC);
    }
  }

  /** Returns the union of the flags of this process's descriptors of {@code file}. */
  private static int readOpenFlags(Path file) throws IOException {
    int flags = 0;
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          if (Files.readSymbolicLink(descriptor).equals(file)) {
            Path info = Path.of("/proc/self/fdinfo").resolve(descriptor.getFileName());
            flags |= Integer.parseInt(Files.readAllLines(info).get(1).replaceAll("\\D", ""), 8);
          }
        } catch (NoSuchFileException _) {
          // Another thread has closed the descriptor.
        }
      }
    }
    return flags;
  }
}
