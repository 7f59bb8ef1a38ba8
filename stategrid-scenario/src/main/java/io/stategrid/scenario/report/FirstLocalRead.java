package io.stategrid.scenario.report;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** When a process first read from its local copy after one of its starts. */
record FirstLocalRead(int processIndex, long timeNs) {
  void writeTo(DataOutput output) throws IOException {
    output.writeInt(processIndex);
    output.writeLong(timeNs);
  }

  static FirstLocalRead readFrom(DataInput input, long clockOffsetNs) throws IOException {
    return new FirstLocalRead(input.readInt(), input.readLong() + clockOffsetNs);
  }
}
