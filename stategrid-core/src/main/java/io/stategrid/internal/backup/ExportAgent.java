package io.stategrid.internal.backup;

import io.stategrid.internal.config.Capacities;
import io.stategrid.internal.copy.LocalReader;
import io.stategrid.internal.copy.PrimaryDirectory;
import io.stategrid.internal.protocol.MemberContext;
import io.stategrid.internal.protocol.MessageReader;
import io.stategrid.internal.protocol.TableFilter;
import io.stategrid.internal.store.MemoryPool;
import io.stategrid.internal.transfer.FetchScheduler;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link PartitionExport}s of a member that owns no partitions, and so fetches no replica of
 * its own. It has no step in the duty cycle. Agent thread only.
 */
public final class ExportAgent implements AutoCloseable {
  /** The exports' rows have their own pool, because they do not count towards max_row_memory. */
  private record Resources(MemoryPool memory, FetchScheduler scheduler) {}

  private final MemberContext context;
  private final PrimaryDirectory primaries;
  private final LocalReader localReader;
  private final Capacities capacities;
  private final Int2ObjectHashMap<PartitionExport> exports = new Int2ObjectHashMap<>();
  private @Nullable Resources resources;

  public ExportAgent(
      MemberContext context,
      PrimaryDirectory primaries,
      LocalReader localReader,
      Capacities capacities) {
    this.context = context;
    this.primaries = primaries;
    this.localReader = localReader;
    this.capacities = capacities;
  }

  /** Handles a response to a replica's FETCH. Returns false if no export has sent that. */
  public boolean tryHandleResponse(
      byte type, long memberId, int partitionId, MessageReader reader) {
    PartitionExport export = exports.get(partitionId);
    if (export == null) {
      return false;
    }
    export.onResponse(type, memberId, reader);
    runScheduler();
    return true;
  }

  @Override
  public void close() {
    if (resources != null) {
      resources.memory().close();
    }
  }

  MemberContext getContext() {
    return context;
  }

  /** Starts the export of a partition that has none. */
  PartitionExport startExport(int partitionId, TableFilter tables) {
    PartitionExport export =
        new PartitionExport(
            context,
            getResources().scheduler(),
            getResources().memory(),
            primaries,
            localReader,
            partitionId,
            tables);
    exports.put(partitionId, export);
    return export;
  }

  void closeExport(PartitionExport export) {
    exports.remove(export.getPartitionId());
    export.close();
  }

  /** Advances every export, and repeats the requests that have timed out. */
  void pollExports() {
    exports.values().forEach(PartitionExport::poll);
    runScheduler();
  }

  private void runScheduler() {
    getResources().scheduler().doWork();
    getResources().scheduler().doTransferWork(false);
  }

  private Resources getResources() {
    if (resources == null) {
      MemoryPool memory = new MemoryPool(capacities, context.getMemberId());
      resources = new Resources(memory, new FetchScheduler(context, memory));
    }
    return resources;
  }
}
