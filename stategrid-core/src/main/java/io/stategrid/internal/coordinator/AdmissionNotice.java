package io.stategrid.internal.coordinator;

import io.stategrid.internal.wire.WireReader;
import io.stategrid.internal.wire.WireWriter;

/**
 * Tells a process why the coordinator does not admit it. It is encoded in the order of its
 * components, and repeated with each plan.
 *
 * @param isRefusal false if the process should wait
 */
public record AdmissionNotice(long memberId, boolean isRefusal, String reason) {
  public void write(WireWriter writer) {
    writer.writeLong(memberId).writeBoolean(isRefusal).writeString(reason);
  }

  public static AdmissionNotice read(WireReader reader) {
    return new AdmissionNotice(reader.readLong(), reader.readBoolean(), reader.readString());
  }
}
