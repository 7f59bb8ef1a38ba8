package io.stategrid.scenario.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stategrid.scenario.history.CheckOptions;
import io.stategrid.scenario.history.CheckResult;
import io.stategrid.scenario.history.DigestBuilder;
import io.stategrid.scenario.history.History;
import io.stategrid.scenario.history.InitialState;
import io.stategrid.scenario.history.MachineDigest;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * One machine's share of a run, in one gzip file of {@link DataOutput} values.
 *
 * <pre>
 * format (UTF), hostIndex i32, hostCount i32, RunDescription, ClockMeasurement, CheckOptions,
 * MachineDigest, RunMetrics summary
 * </pre>
 *
 * <p>The sample shrinks until the file is under {@link #MAX_LENGTH}. The digests do not, so more
 * than about 20,000 books exceed it.
 */
public final class MachineOutput {
  static final int MAX_LENGTH = 950_000;
  private static final String FORMAT = "stategrid-machine 4";
  private static final int MAX_METRICS_LENGTH = 200_000;
  private static final int MAX_OUTAGE_COUNT = 2000;
  private static final long FAULT_LAG_NS = 500_000_000;

  @FunctionalInterface
  private interface Encoder {
    void encodeTo(DataOutput output) throws IOException;
  }

  final int hostIndex;
  final int hostCount;
  final RunDescription run;
  final ClockMeasurement clocks;
  final CheckOptions options;
  final MachineDigest digest;
  private final byte[] metricsSummary;

  private MachineOutput(DataInputStream input) throws IOException {
    hostIndex = input.readInt();
    hostCount = input.readInt();
    run = readDescription(input);
    clocks = ClockMeasurement.readFrom(input);
    options =
        new CheckOptions(
            input.readLong(), input.readLong(), input.readBoolean(), input.readBoolean());
    digest = MachineDigest.readFrom(input);
    metricsSummary = input.readAllBytes();
  }

  /**
   * Writes {@code file}, and returns what this machine's histories prove by themselves.
   *
   * @param options also used by the merge; {@code hasMissingCallers} means that this machine has
   *     lost earlier histories
   */
  public static CheckResult write(
      Path file,
      int hostIndex,
      int hostCount,
      RunDescription run,
      InitialState state,
      List<History> histories,
      RunMetrics metrics,
      ClockMeasurement clocks,
      CheckOptions options) {
    DigestBuilder builder =
        new DigestBuilder(state, histories, options, timeNs -> isNearFault(run, timeNs));
    try {
      byte[] summary = summarizeMetrics(run.timeline(), metrics);
      int sampleCount = DigestBuilder.MAX_SAMPLE_COUNT;
      while (true) {
        MachineDigest digest = builder.build(sampleCount);
        byte[] bytes =
            compressSection(output -> {
              output.writeUTF(FORMAT);
              output.writeInt(hostIndex);
              output.writeInt(hostCount);
              writeDescription(output, run);
              clocks.writeTo(output);
              output.writeLong(options.maxStalenessNs());
              output.writeLong(options.maxReadLeadNs());
              output.writeBoolean(options.requiresFinalCheck());
              output.writeBoolean(options.hasMissingCallers());
              digest.writeTo(output);
              output.write(summary);
            });
        if (bytes.length <= MAX_LENGTH || sampleCount == 0) {
          Files.write(file, bytes);
          return builder.getLocalResult();
        }
        sampleCount = sampleCount * 3 / 4;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write machine output file=" + file, e);
    }
  }

  /** Returns the scenario of the first of {@code files} that is intact. */
  public static String readScenarioText(List<Path> files) {
    return MachineMerge.readIntactOutputs(files, new ArrayList<>()).getFirst().run.scenarioText();
  }

  static MachineOutput read(Path file) throws IOException {
    // Decompressing first verifies the checksum, so that only intact bytes are parsed.
    DataInputStream input = decompressSection(Files.readAllBytes(file));
    MetricsFile.requireFormat(input, FORMAT, file);
    return new MachineOutput(input);
  }

  void addMetricsTo(RunMetrics metrics, long clockOffsetNs) {
    try {
      metrics.addFrom(decompressSection(metricsSummary), clockOffsetNs);
    } catch (IOException e) {
      throw new UncheckedIOException("malformed metrics of hostIndex=" + hostIndex, e);
    }
  }

  private static boolean isNearFault(RunDescription run, long timeNs) {
    return run.faults().stream()
        .anyMatch(fault -> fault.startNs() <= timeNs && timeNs <= fault.endNs() + FAULT_LAG_NS);
  }

  private static byte[] summarizeMetrics(Timeline timeline, RunMetrics metrics) throws IOException {
    int intervalCount = timeline.computeIntervals().size();
    for (int stride = 1; ; stride *= 2) {
      int histogramStride = stride;
      byte[] bytes =
          compressSection(
              output -> metrics.writeTo(output, timeline, histogramStride, MAX_OUTAGE_COUNT));
      if (bytes.length <= MAX_METRICS_LENGTH || stride >= intervalCount) {
        return bytes;
      }
    }
  }

  private static byte[] compressSection(Encoder encoder) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(bytes)))) {
      encoder.encodeTo(output);
    }
    return bytes.toByteArray();
  }

  private static DataInputStream decompressSection(byte[] bytes) throws IOException {
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      return new DataInputStream(new ByteArrayInputStream(input.readAllBytes()));
    }
  }

  private static void writeDescription(DataOutput output, RunDescription run) throws IOException {
    output.writeUTF(run.name());
    byte[] scenario = run.scenarioText().getBytes(UTF_8);
    output.writeInt(scenario.length);
    output.write(scenario);
    run.setup().writeTo(output);
    output.writeLong(run.timeline().startNs());
    output.writeInt(run.timeline().phases().size());
    for (Timeline.Phase phase : run.timeline().phases()) {
      output.writeLong(phase.durationNs());
      output.writeBoolean(phase.isWarmup());
    }
    output.writeInt(run.faults().size());
    for (FaultOccurrence fault : run.faults()) {
      fault.writeTo(output);
    }
  }

  private static RunDescription readDescription(DataInput input) throws IOException {
    String name = input.readUTF();
    byte[] scenario = new byte[input.readInt()];
    input.readFully(scenario);
    WorkerSetup setup = WorkerSetup.readFrom(input);
    long startNs = input.readLong();
    List<Timeline.Phase> phases = new ArrayList<>();
    for (int i = input.readInt(); i > 0; i--) {
      phases.add(new Timeline.Phase(input.readLong(), input.readBoolean()));
    }
    List<FaultOccurrence> faults = new ArrayList<>();
    for (int i = input.readInt(); i > 0; i--) {
      faults.add(FaultOccurrence.readFrom(input));
    }
    return new RunDescription(
        name, new String(scenario, UTF_8), setup, new Timeline(startNs, phases), faults);
  }
}
