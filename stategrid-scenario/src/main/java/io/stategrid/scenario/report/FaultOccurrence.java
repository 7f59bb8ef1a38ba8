package io.stategrid.scenario.report;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * One execution of a scenario's fault. Times are {@link System#nanoTime} values.
 *
 * @param endNs when the fault was undone; any time up to {@code startNs} if it never was
 * @param hitProcessIndexes the processes whose own outages are not the grid's
 * @param backupsRestoredNs when every partition had all its backups again, or {@link #NEVER}
 */
public record FaultOccurrence(
    String action,
    String target,
    String scope,
    long startNs,
    long endNs,
    Collection<Integer> hitProcessIndexes,
    long backupsRestoredNs) {
  public static final long NEVER = -1;

  public FaultOccurrence {
    endNs = Math.max(startNs, endNs);
    hitProcessIndexes = List.copyOf(hitProcessIndexes.stream().distinct().sorted().toList());
  }

  /** Returns whether the hit processes were started again at {@code endNs}. */
  boolean hasRestart() {
    return endNs > startNs && (action.equals("kill") || action.equals("leave"));
  }

  /** Returns whether the hit processes cannot make calls, or cannot reach any other process. */
  boolean isDisconnecting() {
    return Set.of("kill", "leave", "pause", "split").contains(action)
        || action.startsWith("isolate");
  }

  FaultOccurrence shiftTimes(long offsetNs) {
    return new FaultOccurrence(
        action,
        target,
        scope,
        startNs + offsetNs,
        endNs + offsetNs,
        hitProcessIndexes,
        backupsRestoredNs == NEVER ? NEVER : backupsRestoredNs + offsetNs);
  }

  /** Combines two machines' reports of this occurrence. */
  FaultOccurrence merge(FaultOccurrence other) {
    List<Integer> hit = new ArrayList<>(hitProcessIndexes);
    hit.addAll(other.hitProcessIndexes);
    return new FaultOccurrence(
        action,
        target,
        scope,
        Math.min(startNs, other.startNs),
        Math.max(endNs, other.endNs),
        hit,
        Math.max(backupsRestoredNs, other.backupsRestoredNs));
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeUTF(action);
    output.writeUTF(target);
    output.writeUTF(scope);
    output.writeLong(startNs);
    output.writeLong(endNs);
    output.writeInt(hitProcessIndexes.size());
    for (int processIndex : hitProcessIndexes) {
      output.writeInt(processIndex);
    }
    output.writeLong(backupsRestoredNs);
  }

  static FaultOccurrence readFrom(DataInput input) throws IOException {
    return new FaultOccurrence(
        input.readUTF(),
        input.readUTF(),
        input.readUTF(),
        input.readLong(),
        input.readLong(),
        readProcessIndexes(input),
        input.readLong());
  }

  private static List<Integer> readProcessIndexes(DataInput input) throws IOException {
    List<Integer> indexes = new ArrayList<>();
    for (int i = input.readInt(); i > 0; i--) {
      indexes.add(input.readInt());
    }
    return indexes;
  }
}
