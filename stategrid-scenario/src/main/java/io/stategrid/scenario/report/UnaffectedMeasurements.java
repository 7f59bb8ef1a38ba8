package io.stategrid.scenario.report;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What the processes that a fault did not hit have measured, from 2 s after its start to its end.
 */
final class UnaffectedMeasurements {
  private static final long SETTLING_NS = 2 * Timeline.SECOND_NS;

  /** The machines of a run start one fault within this time of each other. */
  private static final long MAX_START_DIFFERENCE_NS = 250_000_000;

  /** Identifies an occurrence on every machine; {@code atNs} counts from the first phase. */
  private record FaultKey(String label, long atNs) {
    static FaultKey create(FaultOccurrence fault, Timeline timeline) {
      return new FaultKey(
          String.join(" ", fault.action(), fault.target(), fault.scope()),
          fault.startNs() - timeline.startNs());
    }
  }

  private final Map<FaultKey, Measurements> measurementsByFault = new LinkedHashMap<>();

  /** Counts a process's interval for each fault whose window contains its middle. */
  void addInterval(
      RunDescription run, int processIndex, Timeline.Interval interval, Measurements measurements) {
    long middleNs = interval.startNs() + (interval.endNs() - interval.startNs()) / 2;
    for (FaultOccurrence fault : run.faults()) {
      if (fault.startNs() + SETTLING_NS <= middleNs
          && middleNs < fault.endNs()
          && !fault.hitProcessIndexes().contains(processIndex)) {
        getOrCreate(FaultKey.create(fault, run.timeline())).add(measurements);
      }
    }
  }

  Measurements sumForFault(FaultOccurrence fault, Timeline timeline) {
    FaultKey expected = FaultKey.create(fault, timeline);
    Measurements sum = new Measurements();
    measurementsByFault.forEach((key, measurements) -> {
      if (key.label().equals(expected.label())
          && Math.abs(key.atNs() - expected.atNs()) <= MAX_START_DIFFERENCE_NS) {
        sum.add(measurements);
      }
    });
    return sum;
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeInt(measurementsByFault.size());
    for (Map.Entry<FaultKey, Measurements> entry : measurementsByFault.entrySet()) {
      output.writeUTF(entry.getKey().label());
      output.writeLong(entry.getKey().atNs());
      entry.getValue().writeTo(output);
    }
  }

  /** Adds what {@link #writeTo} wrote. */
  void addFrom(DataInput input) throws IOException {
    for (int i = input.readInt(); i > 0; i--) {
      getOrCreate(new FaultKey(input.readUTF(), input.readLong())).addFrom(input);
    }
  }

  private Measurements getOrCreate(FaultKey key) {
    return measurementsByFault.computeIfAbsent(key, _ -> new Measurements());
  }
}
