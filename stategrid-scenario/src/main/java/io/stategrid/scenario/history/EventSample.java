package io.stategrid.scenario.history;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;

/** Some records of one caller. */
final class EventSample {
  private final String name;

  /** Transposed: byte 0 of every record, then byte 1, and so on, which compresses much better. */
  private final byte[] columns;

  private EventSample(String name, byte[] columns) {
    this.name = name;
    this.columns = columns;
  }

  /** Returns one sample per history, with the records of {@code events}. */
  static List<EventSample> collect(List<History> histories, List<Event> events) {
    List<EventSample> samples = new ArrayList<>();
    for (int i = 0; i < histories.size(); i++) {
      int callerIndex = i;
      int[] recordIndexes =
          events.stream()
              .filter(event -> event.callerIndex() == callerIndex)
              .mapToInt(Event::recordIndex)
              .sorted()
              .distinct()
              .toArray();
      byte[] columns = new byte[recordIndexes.length * RecordLayout.LENGTH];
      for (int row = 0; row < recordIndexes.length; row++) {
        MemorySegment record = histories.get(i).getRecord(recordIndexes[row]);
        for (int column = 0; column < RecordLayout.LENGTH; column++) {
          columns[column * recordIndexes.length + row] = record.get(ValueLayout.JAVA_BYTE, column);
        }
      }
      samples.add(new EventSample(histories.get(i).getName(), columns));
    }
    return samples;
  }

  int getRecordCount() {
    return columns.length / RecordLayout.LENGTH;
  }

  History toHistory(ClockMapping clock) {
    byte[] records = new byte[columns.length];
    int recordCount = getRecordCount();
    for (int i = 0; i < records.length; i++) {
      records[i] = columns[i % RecordLayout.LENGTH * recordCount + i / RecordLayout.LENGTH];
    }
    return new History(name, MemorySegment.ofArray(records), clock);
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeUTF(name);
    output.writeInt(columns.length);
    output.write(columns);
  }

  static EventSample readFrom(DataInput input) throws IOException {
    String name = input.readUTF();
    byte[] columns = new byte[input.readInt()];
    input.readFully(columns);
    return new EventSample(name, columns);
  }
}
