package io.stategrid.benchmarks.api;

import io.stategrid.BytesField;
import io.stategrid.Durability;
import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.LongField;
import io.stategrid.Outcome;
import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Schema;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import io.stategrid.Value;
import io.stategrid.scenario.workload.FastRandom;
import io.stategrid.scenario.workload.ZipfSampler;
import io.stategrid.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.IoUtil;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/**
 * Three members on loopback sockets and real files, with a loaded table. Row {@code index} has that
 * routing key, and either that long key or a string key of 20 characters. For one thread.
 */
@State(Scope.Benchmark)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls startCluster.
public class LoadedCluster {
  /** The type of the row keys. */
  public enum KeyType {
    LONG,
    STRING
  }

  /** A row. The payload brings it to the value length. */
  @SuppressWarnings("ArrayRecordComponent") // The schema's type for bytes.
  public record Entry(long counter, byte[] payload) {}

  /** The argument of an increment: the string key, or empty for the long key. */
  public record Target(String name) {}

  /** The result of an increment. */
  public record Counter(long value) {}

  static final Table<Entry> ENTRIES = Table.of("entries", Entry.class);
  static final LongField<Entry> COUNTER = ENTRIES.getSchema().getLongField("counter");
  static final BytesField<Target> NAME = Schema.of(Target.class).getBytesField("name");
  static final Processor<Target, Counter> INCREMENT =
      Processor.of("increment", 1, Target.class, Counter.class, LoadedCluster::incrementCounter);

  private static final LongField<Counter> VALUE = INCREMENT.getResultSchema().getLongField("value");
  private static final int FIXED_LENGTH = Long.BYTES + Short.BYTES;
  private static final int LOAD_BATCH_LENGTH = 1000;

  /** The members of this JVM run the processor on different threads. */
  private static final ThreadLocal<StringBuilder> NAME_BUILDER =
      ThreadLocal.withInitial(StringBuilder::new);

  @Param public KeyType keyType;

  @Param({"48", "1024"})
  public int valueLength;

  @Param("200000")
  public int keyCount;

  private final FastRandom random = new FastRandom(1);
  private Path directory;
  private Path sharedMemoryDirectory;
  private TestCluster cluster;
  private Grid grid;
  private ZipfSampler sampler;
  private String[] names;
  private Entry entry;

  @Setup
  public void startCluster() throws IOException {
    directory = Files.createTempDirectory("stategrid-benchmark-");
    sharedMemoryDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "stategrid-benchmark-");
    cluster =
        TestCluster.start(
            directory,
            3,
            builder ->
                builder
                    .setPartitionCount(128)
                    .setDurability(Durability.PROCESS_CRASH) // All members share one disk.
                    .setSharedMemoryDirectory(sharedMemoryDirectory)
                    .addTable(ENTRIES)
                    .addProcessor(INCREMENT));
    grid = cluster.getMember(0);
    sampler = new ZipfSampler(keyCount, 0.99);
    entry = new Entry(0, new byte[valueLength - FIXED_LENGTH]);
    names = new String[keyCount];
    List<CompletableFuture<UpdateResult<Void>>> puts = new ArrayList<>();
    for (int index = 0; index < keyCount; index++) {
      names[index] = keyType == KeyType.STRING ? "EQ-XNAS-%012d".formatted(index) : "";
      puts.add(putEntry(index));
      if (puts.size() == LOAD_BATCH_LENGTH || index == keyCount - 1) {
        puts.forEach(put -> requireApplied(put.join().outcome()));
        puts.clear();
      }
    }
  }

  @TearDown
  public void stopCluster() {
    cluster.close();
    IoUtil.delete(directory.toFile(), true);
    IoUtil.delete(sharedMemoryDirectory.toFile(), true);
  }

  Grid getGrid() {
    return grid;
  }

  Entry getEntry() {
    return entry;
  }

  /** Returns the next row index of a Zipf distribution. */
  int chooseIndex() {
    return sampler.getRank(random.nextLong());
  }

  /** Returns the string key of row {@code index}, or an empty string for long keys. */
  String getName(int index) {
    return keyType == KeyType.STRING ? names[index] : "";
  }

  Row<Entry> selectKey(Row<Entry> row, int index) {
    return keyType == KeyType.STRING ? row.setKey(names[index]) : row.setKey(index);
  }

  CompletableFuture<UpdateResult<Void>> putEntry(int index) {
    return keyType == KeyType.STRING
        ? grid.putAsync(ENTRIES, index, names[index], entry)
        : grid.putAsync(ENTRIES, index, index, entry);
  }

  static void requireApplied(Outcome outcome) {
    if (outcome != Outcome.APPLIED) {
      throw new GridException("outcome=" + outcome + " must be APPLIED");
    }
  }

  private static void incrementCounter(
      ProcessorContext context, Value<Target> arguments, Value<Counter> result) {
    Row<Entry> row =
        arguments.getLength(NAME) == 0
            ? context.getRow(ENTRIES, context.getRoutingKey())
            : context.getRow(ENTRIES, arguments.copyString(NAME, NAME_BUILDER.get()));
    if (!row.exists()) {
      context.reject();
    }
    row.setLong(COUNTER, row.getLong(COUNTER) + 1);
    result.setLong(VALUE, row.getLong(COUNTER));
  }
}
