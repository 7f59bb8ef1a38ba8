package io.stategrid.scenario.report;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The metrics of one start of one process, in {@link DataOutput} encoding. A killed process leaves
 * whole records up to about its last full second.
 *
 * <pre>
 * header:   format (UTF), processIndex i32
 * record 1: intervalIndex i32, phaseIndex i32, Measurements
 * record 2: Outage
 * record 3: the grid's counters; the last such record counts
 * record 4: FirstLocalRead
 * </pre>
 */
final class MetricsFile implements AutoCloseable {
  static final String SUFFIX = ".metrics";
  private static final String FORMAT = "stategrid-metrics 3";
  private static final int MEASUREMENTS = 1;
  private static final int OUTAGE = 2;
  private static final int COUNTERS = 3;
  private static final int FIRST_LOCAL_READ = 4;

  private final DataOutputStream output;

  MetricsFile(Path file, int processIndex) throws IOException {
    output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file), 1 << 16));
    output.writeUTF(FORMAT);
    output.writeInt(processIndex);
  }

  void writeMeasurements(int intervalIndex, int phaseIndex, Measurements measurements)
      throws IOException {
    output.writeByte(MEASUREMENTS);
    output.writeInt(intervalIndex);
    output.writeInt(phaseIndex);
    measurements.writeTo(output);
  }

  void writeOutage(Outage outage) throws IOException {
    output.writeByte(OUTAGE);
    outage.writeTo(output);
  }

  void writeFirstLocalRead(FirstLocalRead read) throws IOException {
    output.writeByte(FIRST_LOCAL_READ);
    read.writeTo(output);
  }

  void writeCounters(Map<String, Long> counters) throws IOException {
    output.writeByte(COUNTERS);
    encodeCounters(output, counters);
  }

  void flush() throws IOException {
    output.flush();
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  /** Adds the whole records of {@code file} to {@code metrics}. */
  static void read(Path file, RunDescription run, RunMetrics metrics) throws IOException {
    List<Timeline.Interval> intervals = run.timeline().computeIntervals();
    Map<String, Long> counters = Map.of();
    Measurements measurements = new Measurements();
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      requireFormat(input, FORMAT, file);
      int processIndex = input.readInt();
      for (int type = input.read(); type > 0; type = input.read()) {
        switch (type) {
          case MEASUREMENTS -> {
            int intervalIndex = input.readInt();
            int phaseIndex = input.readInt();
            measurements.reset();
            measurements.addFrom(input);
            metrics.addMeasurements(processIndex, intervalIndex, phaseIndex, measurements);
            metrics
                .getUnaffected()
                .addInterval(run, processIndex, intervals.get(intervalIndex), measurements);
          }
          case OUTAGE -> metrics.addOutage(Outage.readFrom(input));
          case FIRST_LOCAL_READ ->
              metrics.getFirstLocalReads().add(FirstLocalRead.readFrom(input, 0));
          case COUNTERS -> counters = decodeCounters(input);
          default -> throw new IOException(file + " has a record of unknown type=" + type);
        }
      }
    } catch (EOFException _) {
      // The process was killed while it wrote the last record.
    }
    metrics.addCounters(counters);
  }

  static void requireFormat(DataInput input, String expected, Path file) throws IOException {
    String format = input.readUTF();
    if (!format.equals(expected)) {
      throw new IOException("%s has format '%s', expected '%s'".formatted(file, format, expected));
    }
  }

  static void encodeCounters(DataOutput output, Map<String, Long> counters) throws IOException {
    output.writeInt(counters.size());
    for (Map.Entry<String, Long> counter : counters.entrySet()) {
      output.writeUTF(counter.getKey());
      output.writeLong(counter.getValue());
    }
  }

  static Map<String, Long> decodeCounters(DataInput input) throws IOException {
    Map<String, Long> counters = new TreeMap<>();
    for (int i = input.readInt(); i > 0; i--) {
      counters.put(input.readUTF(), input.readLong());
    }
    return counters;
  }
}
