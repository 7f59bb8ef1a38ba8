package io.stategrid.scenario.report;

import io.stategrid.scenario.history.ClockMapping;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What a {@link ClockProbe} measured.
 *
 * @param mappings from this machine's clock to those of the first few hosts, by host index
 * @param roundTripNs the typical round trip to the farthest of those hosts
 */
public record ClockMeasurement(List<ClockMapping> mappings, long roundTripNs) {

  ClockMapping getMapping(int referenceHostIndex) {
    return referenceHostIndex < mappings.size()
        ? mappings.get(referenceHostIndex)
        : ClockMapping.UNKNOWN;
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeInt(mappings.size());
    for (ClockMapping mapping : mappings) {
      output.writeLong(mapping.originNs());
      output.writeLong(mapping.offsetNs());
      output.writeDouble(mapping.drift());
      output.writeLong(mapping.errorNs());
    }
    output.writeLong(roundTripNs);
  }

  static ClockMeasurement readFrom(DataInput input) throws IOException {
    List<ClockMapping> mappings = new ArrayList<>();
    for (int i = input.readInt(); i > 0; i--) {
      mappings.add(
          new ClockMapping(
              input.readLong(), input.readLong(), input.readDouble(), input.readLong()));
    }
    return new ClockMeasurement(mappings, input.readLong());
  }
}
