package io.stategrid.scenario.history;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The number of violations of each kind, with the first few as examples. Not thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLES = 5;

  private final long[] counts = new long[ViolationKind.values().length];
  private final Map<ViolationKind, List<String>> examples = new EnumMap<>(ViolationKind.class);

  public long getCount(ViolationKind kind) {
    return counts[kind.ordinal()];
  }

  public List<String> getExamples(ViolationKind kind) {
    return List.copyOf(examples.getOrDefault(kind, List.of()));
  }

  public long getTotalCount() {
    long total = 0;
    for (long count : counts) {
      total += count;
    }
    return total;
  }

  public void add(ViolationKind kind, Supplier<String> example) {
    add(kind, 1, example);
  }

  void add(ViolationKind kind, long count, Supplier<String> example) {
    if (count > 0) {
      addCount(kind, count);
      addExample(kind, example);
    }
  }

  void addCount(ViolationKind kind, long count) {
    counts[kind.ordinal()] += count;
  }

  void addAll(Violations other) {
    for (ViolationKind kind : ViolationKind.values()) {
      addCount(kind, other.getCount(kind));
      other.getExamples(kind).forEach(example -> addExample(kind, () -> example));
    }
  }

  void writeTo(DataOutput output) throws IOException {
    for (ViolationKind kind : ViolationKind.values()) {
      output.writeLong(getCount(kind));
      output.writeByte(getExamples(kind).size());
      for (String example : getExamples(kind)) {
        output.writeUTF(example);
      }
    }
  }

  static Violations readFrom(DataInput input) throws IOException {
    Violations violations = new Violations();
    for (ViolationKind kind : ViolationKind.values()) {
      violations.addCount(kind, input.readLong());
      for (int i = input.readByte(); i > 0; i--) {
        String example = input.readUTF();
        violations.addExample(kind, () -> example);
      }
    }
    return violations;
  }

  private void addExample(ViolationKind kind, Supplier<String> example) {
    List<String> list = examples.computeIfAbsent(kind, _ -> new ArrayList<>());
    if (list.size() < MAX_EXAMPLES) {
      list.add(example.get());
    }
  }
}
