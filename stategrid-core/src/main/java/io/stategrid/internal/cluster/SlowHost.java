package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.util.List;

/**
 * A host that {@link HostHealth} keeps from being a primary and a voter. It is encoded in the order
 * of its components.
 *
 * @param value the symptom's value when it was found
 * @param isImpaired whether it holds no replicas either
 */
public record SlowHost(String hostName, Symptom symptom, int value, boolean isImpaired) {
  private static final List<Symptom> SYMPTOMS = List.of(Symptom.values());

  /** Names the host, the symptom and the consequence. */
  public String formatMessage() {
    return "host %s is slow: %s. Its %s move to other hosts, and return at least 8 s after its recovery"
        .formatted(
            hostName, symptom.describeValue(value), isImpaired ? "replicas" : "primary roles");
  }

  void write(WireWriter writer) {
    writer.writeString(hostName).writeVarint(symptom.getCode()).writeVarint(value);
    writer.writeBoolean(isImpaired);
  }

  static SlowHost read(WireReader reader) {
    return new SlowHost(
        reader.readString(), reader.readChoice(SYMPTOMS), reader.readInt(), reader.readBoolean());
  }
}
