package io.stategrid.scenario.history;

import static io.stategrid.scenario.history.TestUpdate.createMark;
import static io.stategrid.scenario.history.ViolationAssertions.assertKinds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.testkit.cluster.TestProcesses;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFilesTest {
  private static final UniformState STATE = new UniformState(1, 3);
  private static final int MIN_UPDATE_COUNT = 100_000;
  private static final int OPEN_UPDATE_COUNT = 3;

  private final Path directory;
  private final Path file;

  HistoryFilesTest(@TempDir Path directory) {
    this.directory = directory;
    file = directory.resolve("process-0-0.history");
  }

  /** Records updates in {@code arguments[0]} until it is killed; prints a line on the way. */
  public static void main(String[] arguments) {
    TestCaller caller = openCaller(Path.of(arguments[0]));
    ReferenceBook book = new ReferenceBook(STATE);
    for (int i = 0; i < OPEN_UPDATE_COUNT; i++) {
      caller.beginUpdate(createMark(1, i));
    }
    for (int i = 0; i < 50 * MIN_UPDATE_COUNT; i++) {
      if (i == MIN_UPDATE_COUNT) {
        System.out.println("recording");
      }
      caller.runUpdate(book, createMark(0, i));
    }
  }

  @RepeatedTest(3)
  void keepsEveryUpdateOfAKilledProcess() throws Exception {
    Process process = TestProcesses.createJvm(HistoryFilesTest.class, directory).start();
    try {
      assertEquals("recording", process.inputReader().readLine());
    } finally {
      process.destroyForcibly().waitFor();
    }
    CheckResult result = checkHistory();
    assertKinds(result);
    assertEquals(List.of(), result.notes());
    long unknownCount = result.coverage().unknownCount();
    assertTrue(unknownCount == OPEN_UPDATE_COUNT || unknownCount == OPEN_UPDATE_COUNT + 1);
    assertTrue(result.coverage().updateCount() >= MIN_UPDATE_COUNT + OPEN_UPDATE_COUNT);
    assertEquals(result.coverage(), checkHistory().coverage());
  }

  @Test
  void treatsCutHistoryAsUnknownUpdates() throws IOException {
    TestCaller caller = openCaller(directory);
    ReferenceBook book = new ReferenceBook(STATE);
    caller.beginUpdate(createMark(1, 7));
    book.applyUpdate(createMark(1, 7));
    caller.runUpdate(book, createMark(1, 8));
    caller.recorder.close();
    assertEquals(new Coverage(2, 0, 0, 1, 0, 0), checkHistory().coverage());
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.truncate(HistoryFiles.HEADER_LENGTH + RecordLayout.LENGTH + 5);
    }
    assertKinds(checkHistory());
    assertEquals(1, checkHistory().notes().size());
    assertFalse(HistoryFiles.load(directory, directory).getFirst().isComplete());
  }

  @Test
  void rejectsFileOfAnotherVersion() throws IOException {
    Files.writeString(file, "SGHIST99");
    Exception error = assertThrows(IllegalArgumentException.class, this::checkHistory);
    assertTrue(String.valueOf(error.getMessage()).contains("SGHIST99"));
  }

  private static TestCaller openCaller(Path directory) {
    return new TestCaller(
        STATE, HistoryRecorder.openFile(directory, directory, "process-0-0", 240, STATE));
  }

  private CheckResult checkHistory() {
    return HistoryChecker.check(
        STATE, HistoryFiles.load(directory, directory), CheckOptions.DEFAULT.withoutFinalCheck());
  }
}
