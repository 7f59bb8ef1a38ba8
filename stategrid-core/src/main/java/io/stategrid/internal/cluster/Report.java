package io.stategrid.internal.cluster;

import io.stategrid.internal.consensus.WireReader;
import io.stategrid.internal.consensus.WireWriter;
import java.util.List;

/** One call of {@link ReportSink#addReport}, encoded as varints in the order of its components. */
record Report(ReportKind kind, int partitionId, int epoch, long subject, long value) {
  private static final List<ReportKind> KINDS = List.of(ReportKind.values());

  void write(WireWriter writer) {
    writer.writeVarint(KINDS.indexOf(kind)).writeVarint(partitionId).writeVarint(epoch);
    writer.writeVarint(subject).writeVarint(value);
  }

  /** Returns whether this report is about the same condition, whatever its value. */
  boolean hasKey(ReportKind otherKind, int otherPartitionId, int otherEpoch, long otherSubject) {
    return kind == otherKind
        && partitionId == otherPartitionId
        && epoch == otherEpoch
        && subject == otherSubject;
  }

  /** Returns whether a report is a sample for an average, which needs no heartbeat or plan. */
  static boolean isSample(ReportKind kind, long subject) {
    return kind == ReportKind.LOAD
        || (kind == ReportKind.SYMPTOM && subject == Symptom.STALLS.getCode());
  }

  static Report read(WireReader reader, int partitionCount, ReportCache cache) {
    return cache.getReport(
        reader.readChoice(KINDS),
        reader.readIndex(partitionCount),
        reader.readInt(),
        reader.readVarint(),
        reader.readVarint());
  }
}
