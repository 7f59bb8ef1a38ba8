package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;

/**
 * Tells a process why the coordinator does not admit it. It is encoded in the order of its
 * components, and repeated with each plan.
 *
 * @param isRefusal false if the process should wait
 */
record AdmissionNotice(long memberId, boolean isRefusal, String reason) {
  void write(WireWriter writer) {
    writer.writeLong(memberId).writeBoolean(isRefusal).writeString(reason);
  }

  static AdmissionNotice read(WireReader reader) {
    return new AdmissionNotice(reader.readLong(), reader.readBoolean(), reader.readString());
  }
}
