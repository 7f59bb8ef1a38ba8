package io.stategrid.scenario.order;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** The halts, resumptions and leaks of a run, as lines that all workers of a machine append. */
final class OperatorLog {
  enum Kind {
    /** The value is a time after the acknowledgement. */
    HALTED,
    /** The value is a time before the call. */
    RESUMING,
    /** The id is a book, and the value what it still holds after the reconciliation. */
    LEAKED
  }

  /** The {@code id} of a halt is the index of its fault occurrence. */
  record Entry(Kind kind, int id, long value) {}

  private final Path file;

  OperatorLog(Path directory) {
    file = directory.resolve("operator-log");
  }

  void appendEntry(Kind kind, int id, long value) {
    try {
      Files.writeString(
          file,
          kind + " " + id + " " + value + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot append to " + file, e);
    }
  }

  List<Entry> readEntries(Kind kind) {
    try {
      return (Files.exists(file) ? Files.readAllLines(file) : List.<String>of())
          .stream()
              .map(line -> line.split(" ", -1))
              .filter(words -> words[0].equals(kind.name()))
              .map(words -> new Entry(kind, Integer.parseInt(words[1]), Long.parseLong(words[2])))
              .toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }
}
