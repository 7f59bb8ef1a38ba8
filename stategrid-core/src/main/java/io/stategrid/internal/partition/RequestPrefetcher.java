package io.stategrid.internal.partition;

import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.MessageType;
import io.stategrid.internal.store.ReplicaRows;
import io.stategrid.internal.store.RowPrefetcher;
import org.agrona.collections.IntArrayList;

/** Loads the probable rows and the completion records of a group of requests into the cache. */
final class RequestPrefetcher {
  private final Partition[] partitions;
  private final ProcessorRunner runner;
  private final RowPrefetcher rowPrefetcher;

  // The messages of the current group.
  private final IntArrayList partitionIds = new IntArrayList();
  private final IntArrayList callerIds = new IntArrayList();

  RequestPrefetcher(Partition[] partitions, ProcessorRunner runner, RowPrefetcher rowPrefetcher) {
    this.partitions = partitions;
    this.runner = runner;
    this.rowPrefetcher = rowPrefetcher;
  }

  /** Adds a message of the {@link AdmissionQueue} to the group. */
  void addMessage(byte type, int partitionId, MessageReader reader) {
    if (type != MessageType.REQUESTS || partitions[partitionId].getOpenPrimary() == null) {
      return;
    }
    callerIds.addInt(reader.getInt());
    partitionIds.addInt(partitionId);
    reader.skip(2 * Long.BYTES);
    ReplicaRows rows = partitions[partitionId].getReplica().getAppliedState().getRows();
    while (reader.getRemainingLength() > 0) {
      int processorId = reader.getInt();
      long routingKey = reader.getLong();
      int length = reader.getUnsignedShort();
      runner.prefetchRows(
          rows, processorId, routingKey, reader.getBuffer(), reader.skip(length), length);
    }
  }

  /** Loads what the added messages need. */
  void loadGroup() {
    rowPrefetcher.loadRows();
    for (int index = 0; index < callerIds.size(); index++) {
      partitions[partitionIds.getInt(index)]
          .getReplica()
          .getAppliedState()
          .getCallers()
          .prefetchRecords(callerIds.getInt(index));
    }
    partitionIds.clear();
    callerIds.clear();
  }
}
