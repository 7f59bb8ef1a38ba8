package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes or reads the processor ids of the members in one message. Each distinct set is encoded at
 * its first use, so a further member with the same set costs one byte and shares the decoded list.
 *
 * <pre>
 * index of an earlier set, or: number of earlier sets | count | processorId*     (all varints)
 * </pre>
 */
final class ProcessorSetCodec {
  private final List<List<Integer>> sets = new ArrayList<>();

  void write(WireWriter writer, List<Integer> processorIds) {
    int index = sets.indexOf(processorIds);
    if (index >= 0) {
      writer.writeVarint(index);
    } else {
      writer.writeVarint(sets.size());
      writer.writeList(processorIds, id -> writer.writeVarint(Integer.toUnsignedLong(id)));
      sets.add(processorIds);
    }
  }

  List<Integer> read(WireReader reader) {
    int index = reader.readIndex(sets.size() + 1);
    if (index == sets.size()) {
      sets.add(List.copyOf(reader.readList(() -> (int) reader.readVarint())));
    }
    return sets.get(index);
  }
}
