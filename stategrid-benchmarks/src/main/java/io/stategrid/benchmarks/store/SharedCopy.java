package io.stategrid.benchmarks.store;

import static io.stategrid.benchmarks.store.RowWorkload.getPartitionId;
import static io.stategrid.benchmarks.store.RowWorkload.getRoutingKey;

import io.stategrid.internal.platform.Capacities;
import io.stategrid.internal.platform.HostMappings;
import io.stategrid.internal.platform.linux.FileHostMappings;
import io.stategrid.internal.store.CopyMemory;
import io.stategrid.internal.store.CopyReader;
import io.stategrid.internal.store.CopyRows;
import io.stategrid.internal.store.RowRecord;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;

/** A copy in {@code /dev/shm}, and a read-only mapping of it such as another process has. */
final class SharedCopy implements AutoCloseable {
  private static final Capacities.Memory CAPACITIES = Capacities.STANDARD.memory();

  final CopyMemory memory;
  final CopyRows[] partitions = new CopyRows[RowWorkload.PARTITION_COUNT];
  final long[] roots = new long[partitions.length];
  final CopyReader reader;

  SharedCopy(long mappingId) {
    String clusterName = "stategrid-benchmark-" + ProcessHandle.current().pid();
    HostMappings mappings = new FileHostMappings(Path.of("/dev/shm"), clusterName, "host");
    memory =
        CopyMemory.formatMapping(
            mappings, mappings.createMapping(mappingId, CAPACITIES), CAPACITIES, 1, 0);
    Arrays.setAll(partitions, _ -> new CopyRows(memory));
    Arrays.setAll(roots, id -> partitions[id].getRoot());
    reader = Objects.requireNonNull(CopyReader.open(mappings, mappingId, CAPACITIES, 1, 0));
  }

  void loadRows(RowWorkload workload, int keyCount) {
    UnsafeBuffer record = new UnsafeBuffer(new byte[RowRecord.MAX_LENGTH]);
    for (int keyNumber = 0; keyNumber < keyCount; keyNumber++) {
      workload.encodeRecord(keyNumber, record, 0);
      partitions[getPartitionId(keyNumber)].load(getRoutingKey(keyNumber), record, 0, 1);
    }
  }

  @Override
  public void close() {
    reader.close();
    memory.close();
  }
}
