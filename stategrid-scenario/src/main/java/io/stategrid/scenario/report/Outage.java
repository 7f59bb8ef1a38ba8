package io.stategrid.scenario.report;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A time in which one process had calls for a partition, and none of them succeeded. */
record Outage(int processIndex, int partitionId, boolean isUpdate, long startNs, long endNs) {
  long getDurationNs() {
    return endNs - startNs;
  }

  Outage shiftTimes(long offsetNs) {
    return new Outage(processIndex, partitionId, isUpdate, startNs + offsetNs, endNs + offsetNs);
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeInt(processIndex);
    output.writeInt(partitionId);
    output.writeBoolean(isUpdate);
    output.writeLong(startNs);
    output.writeLong(endNs);
  }

  static Outage readFrom(DataInput input) throws IOException {
    return new Outage(
        input.readInt(), input.readInt(), input.readBoolean(), input.readLong(), input.readLong());
  }
}
