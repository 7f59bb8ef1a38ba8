package io.stategrid.scenario.report;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/**
 * How the workers of a run differ from a process with default settings.
 *
 * @param settings the grid settings of the first worker as {@code name=value}, without the secret
 *     and those that follow from the topology
 * @param jvmOptions all but those that the library requires
 */
public record WorkerSetup(boolean isTuned, List<String> settings, List<String> jvmOptions) {
  String describe() {
    return "Workers: %s; %s; %s"
        .formatted(
            isTuned ? "tuned" : "untuned",
            settings.isEmpty() ? "default settings" : String.join(" ", settings),
            String.join(" ", jvmOptions));
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeBoolean(isTuned);
    output.writeUTF(String.join("\n", settings));
    output.writeUTF(String.join("\n", jvmOptions));
  }

  static WorkerSetup readFrom(DataInput input) throws IOException {
    return new WorkerSetup(
        input.readBoolean(), input.readUTF().lines().toList(), input.readUTF().lines().toList());
  }
}
