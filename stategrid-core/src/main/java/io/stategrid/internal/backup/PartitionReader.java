package io.stategrid.internal.backup;

import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.store.RowCursor;
import io.stategrid.internal.store.RowRecord;
import io.stategrid.internal.time.StoredTimes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Reads whole partitions a few at a time, on a thread that may block. */
public final class PartitionReader {
  /** Bounds the memory of this process, and the share of the primaries' time that it takes. */
  private static final int MAX_EXPORT_COUNT = 6;

  private static final int BUFFER_LENGTH = 256 << 10;

  /** Takes one partition after the other. */
  public interface Handler {
    /** Precedes the rows of a partition, which are its state at the committed {@code version}. */
    default void beginPartition(int partitionId, long version, StoredTimes times)
        throws IOException {}

    /** Takes the {@link RowRecord} of a row that has not expired. It is valid during the call. */
    void acceptRow(long routingKey, long version, DirectBuffer buffer, int offset, int length)
        throws IOException;

    default void endPartition() throws IOException {}
  }

  /** No partition has made progress within the timeout. */
  public static final class StallException extends IOException {
    private static final long serialVersionUID = 1;

    private final int partitionId;

    StallException(int partitionId) {
      super("partitionId=" + partitionId + " has sent no committed snapshot");
      this.partitionId = partitionId;
    }

    public int getPartitionId() {
      return partitionId;
    }
  }

  private final AgentCaller caller;
  private final ExportAgent agent;
  private final TableFilter tables;
  private final Duration timeout;
  private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[BUFFER_LENGTH]);

  // Only tasks on the agent thread use these.
  private final ArrayDeque<Integer> waitingIds = new ArrayDeque<>();
  private final List<PartitionExport> exports = new ArrayList<>();
  private long chunkCount;

  public PartitionReader(
      AgentCaller caller, ExportAgent agent, TableFilter tables, Duration timeout) {
    this.tables = tables;
    this.caller = caller;
    this.agent = agent;
    this.timeout = timeout;
  }

  public int getPartitionCount() {
    return agent.getContext().getConfig().getPartitionCount();
  }

  /**
   * Passes the partitions to {@code handler} in any order. After an exception, close the member.
   */
  public void readPartitions(List<Integer> partitionIds, Handler handler) throws IOException {
    caller.callAgent(() -> waitingIds.addAll(partitionIds));
    for (int count = 0; count < partitionIds.size(); count++) {
      PartitionExport export = awaitCompleteExport();
      StoredTimes times = caller.callAgent(export::readTimes);
      handler.beginPartition(
          export.getPartitionId(), caller.callAgent(export::getLastIndex), times);
      for (int length; (length = caller.callAgent(() -> readRows(export))) > 0; ) {
        passRows(length, times, handler);
      }
      handler.endPartition();
    }
  }

  private PartitionExport awaitCompleteExport() throws StallException {
    long deadlineNs = 0;
    for (long knownChunkCount = -1; ; caller.awaitProgress()) {
      PartitionExport export = caller.callAgent(this::pollExports);
      if (export != null) {
        return export;
      }
      long nowNs = agent.getContext().readClockNs();
      if (chunkCount != knownChunkCount) {
        knownChunkCount = chunkCount;
        deadlineNs = nowNs + timeout.toNanos();
      } else if (nowNs > deadlineNs) {
        throw new StallException(exports.getFirst().getPartitionId());
      }
    }
  }

  /** Returns a complete export, if there is one. */
  private @Nullable PartitionExport pollExports() {
    while (exports.size() < MAX_EXPORT_COUNT && !waitingIds.isEmpty()) {
      exports.add(agent.startExport(waitingIds.remove(), tables));
    }
    agent.pollExports();
    chunkCount = exports.stream().mapToLong(PartitionExport::getLoadedChunkCount).sum();
    return exports.stream().filter(PartitionExport::isComplete).findFirst().orElse(null);
  }

  /** Closes {@code export} after its last row. */
  private int readRows(PartitionExport export) {
    int length = export.readRows(buffer);
    if (length == 0) {
      exports.remove(export);
      agent.closeExport(export);
    }
    pollExports();
    return length;
  }

  private void passRows(int length, StoredTimes times, Handler handler) throws IOException {
    for (int item = 0; item < length; ) {
      int record = item + RowCursor.ITEM_HEADER_LENGTH;
      int end = RowRecord.skip(buffer, record);
      long version = buffer.getLong(item + Long.BYTES);
      if (!times.isExpired(RowRecord.getTableId(buffer, record), version)) {
        handler.acceptRow(buffer.getLong(item), version, buffer, record, end - record);
      }
      item = end;
    }
  }
}
