package io.stategrid.scenario.history;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.NanoClock;

/** The histories of a simulation or an in-process test, on the heap. Every read is recorded. */
public final class MemoryHistory {
  private final InitialState state;
  private final List<MemorySink> sinks = new ArrayList<>();
  private final List<HistoryRecorder> recorders = new ArrayList<>();

  public MemoryHistory(InitialState state) {
    this.state = state;
  }

  /**
   * Adds a caller. A restarted process needs a new recorder; that of a crashed one needs no call.
   *
   * @param clock the same true time for all recorders
   */
  public HistoryRecorder openRecorder(int processIndex, NanoClock clock) {
    MemorySink sink = openSink("process " + processIndex);
    HistoryRecorder recorder = new HistoryRecorder(state, sink, clock, new ReadSampler(0));
    recorders.add(recorder);
    return recorder;
  }

  /** Returns a copy of what was recorded so far. Open updates have unknown outcomes. */
  public List<History> getHistories() {
    recorders.forEach(HistoryRecorder::flushCounts);
    return sinks.stream().map(MemorySink::copyHistory).toList();
  }

  private MemorySink openSink(String name) {
    sinks.add(new MemorySink(name + " (caller " + sinks.size() + ")"));
    return sinks.getLast();
  }

  private final class MemorySink implements HistorySink {
    private final String name;
    private final ExpandableArrayBuffer openUpdates = new ExpandableArrayBuffer();
    private final ExpandableArrayBuffer records = new ExpandableArrayBuffer();
    private int length;

    MemorySink(String name) {
      this.name = name;
    }

    @Override
    public MutableDirectBuffer getOpenUpdates() {
      return openUpdates;
    }

    @Override
    public void append(DirectBuffer record) {
      records.putBytes(length, record, 0, RecordLayout.LENGTH);
      length += RecordLayout.LENGTH;
    }

    @Override
    public HistorySink openReaderSink(int readerIndex) {
      return openSink("reader " + readerIndex + " of " + name);
    }

    @Override
    public void close() {
      // The records stay readable.
    }

    History copyHistory() {
      byte[] tail = HistoryTail.encode(openUpdates, HistoryTail.NO_ORDINAL);
      byte[] bytes = Arrays.copyOf(records.byteArray(), length + tail.length);
      System.arraycopy(tail, 0, bytes, length, tail.length);
      return new History(name, MemorySegment.ofArray(bytes));
    }
  }
}
