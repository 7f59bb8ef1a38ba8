package io.stategrid.blackbox;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stategrid.blackbox.Event.Field;
import io.stategrid.blackbox.Event.Method;
import io.stategrid.blackbox.Event.Type;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;

/** The events of one process. Its mapped file keeps each of them through a SIGKILL. */
final class History {
  private static final long SPARSE_FILE_SIZE = 16L << 30;

  private final long processId;
  private final MemorySegment segment;
  private long eventCount;

  History(long processId, MemorySegment segment) {
    this.processId = processId;
    this.segment = segment;
    while (getEvent(eventCount).getType() != Type.UNWRITTEN) {
      eventCount++;
    }
  }

  static History openFile(Path outputDirectory, long processId) {
    Path file = outputDirectory.resolve(processId + ".history");
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      return new History(
          processId,
          channel.map(FileChannel.MapMode.READ_WRITE, 0, SPARSE_FILE_SIZE, Arena.global()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  synchronized Event addEvent(Type type, Method method, long key) {
    return getEvent(eventCount++)
        .set(Field.METHOD, method)
        .set(Field.KEY, key)
        .set(Field.TYPE, type);
  }

  /** Takes an index or an event id. */
  Event getEvent(long id) {
    long index = id & 0xFFFF_FFFFL;
    return new Event(processId << 32 | index, segment, index * Event.SIZE);
  }

  synchronized List<Event> listEvents() {
    return LongStream.range(0, eventCount).mapToObj(this::getEvent).toList();
  }
}
