package io.stategrid.benchmarks.peers.member;

import io.stategrid.benchmarks.peers.adapter.GridAdapter;
import io.stategrid.benchmarks.peers.adapter.MemberSpec;
import io.stategrid.benchmarks.peers.adapter.StateGridAdapter;
import io.stategrid.scenario.workload.ZipfSampler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations that the controlling process requests from a member JVM, one at a time. */
public final class Member {
  private static final int BATCH_LENGTH = 2000;
  private static final double ZIPF_EXPONENT = 0.99;

  private final ExecutorService updateThread = createThreads("load-updates", 1);
  private final ExecutorService readThreads = createThreads("load-reads", ReadLoad.THREAD_COUNT);
  private @Nullable Connection connection;
  private @Nullable Checks checks;

  private record Connection(MemberSpec spec, GridAdapter grid) {}

  private record Checks(AckLog ackLog, CounterAudit audit) {}

  Member() {}

  /** Starts the product's member, and returns how many nanoseconds that took. */
  public long joinCluster(MemberSpec spec) {
    long startNs = System.nanoTime();
    connection = new Connection(spec, spec.product().startMember(spec));
    return System.nanoTime() - startNs;
  }

  public GridAdapter getGrid() {
    return getConnection().grid();
  }

  /** Creates this member's share of the keys. */
  public void insertKeys() {
    getGrid().insertKeys(streamKeyBatches());
  }

  /** Creates the local copy, maps the memory of the checks, and discards the garbage of loading. */
  public void prepareForLoad() {
    MemberSpec spec = getConnection().spec();
    if (spec.hasCopy()) {
      getGrid().openLocalCopy();
    }
    checks =
        new Checks(
            new AckLog(mapFile("acks", AckLog.getByteCount(spec.keyCount())), spec.originNs()),
            new CounterAudit(mapFile("audit", CounterAudit.getByteCount(spec.keyCount()))));
    System.gc();
  }

  /** Runs the load to its end, including the drain. */
  public LoadResult runLoad(LoadSpec load) {
    MemberSpec spec = getConnection().spec();
    if (load.endNs() - spec.originNs() > AckLog.MAX_ELAPSED_NS) {
      throw new IllegalArgumentException(
          "the load must end within " + AckLog.MAX_ELAPSED_NS + " ns of the cluster's start");
    }
    GridAdapter grid = getGrid();
    AckLog ackLog = getChecks().ackLog();
    CounterAudit audit = getChecks().audit();
    ZipfSampler sampler = new ZipfSampler(spec.keyCount(), ZIPF_EXPONENT);
    List<CompletableFuture<LoadResult>> parts = new ArrayList<>();
    UpdateLoad updates = new UpdateLoad(load, sampler, ackLog, audit);
    parts.add(CompletableFuture.supplyAsync(() -> updates.runLoad(grid), updateThread));
    Supplier<LoadResult> reads =
        () -> new ReadLoad(load, sampler, ackLog, grid.openReader()).runLoad();
    for (int index = 0; load.readRate() > 0 && index < ReadLoad.THREAD_COUNT; index++) {
      parts.add(CompletableFuture.supplyAsync(reads, readThreads));
    }
    LoadResult result = ResourceMonitor.measureInterval(grid, load.measureNs(), load.endNs());
    parts.forEach(part -> result.addResult(part.join()));
    audit.publishCounts();
    return result;
  }

  /** Has member 0 of a StateGrid cluster create a book for each key. */
  public void createBooks() {
    MemberSpec spec = getConnection().spec();
    if (spec.memberIndex() == 0) {
      LocalOrderLoad.createBooks(((StateGridAdapter) getGrid()).getGrid(), spec.keyCount());
    }
  }

  /** Checks orders in those books, at the load's update rate. */
  public LoadResult runLocalOrders(LoadSpec load) {
    int bookCount = getConnection().spec().keyCount();
    return LocalOrderLoad.runLoad(
        ((StateGridAdapter) getGrid()).getGrid(),
        load,
        new ZipfSampler(bookCount, ZIPF_EXPONENT),
        bookCount);
  }

  /** Audits this member's share of the keys. No member may be running a load. */
  public LoadResult auditCounters() {
    LoadResult result = new LoadResult();
    streamKeyBatches()
        .forEach(keys -> getChecks().audit().auditKeys(keys, getGrid().readCounters(keys), result));
    return result;
  }

  /** Returns how many keys of this member's share it cannot find. */
  public long countMissingKeys() {
    return streamKeyBatches()
        .mapToLong(keys -> keys.size() - getGrid().readCounters(keys).size())
        .sum();
  }

  private Connection getConnection() {
    return Objects.requireNonNull(connection, "joinCluster must be called first");
  }

  private Checks getChecks() {
    return Objects.requireNonNull(checks, "prepareForLoad must be called first");
  }

  /** Returns this member's share of the keys: every memberCount-th one, from its index. */
  private Stream<Set<Long>> streamKeyBatches() {
    MemberSpec spec = getConnection().spec();
    return LongStream.iterate(
            spec.memberIndex(), key -> key < spec.keyCount(), key -> key + spec.memberCount())
        .boxed()
        .gather(Gatherers.windowFixed(BATCH_LENGTH))
        .map(HashSet::new);
  }

  private MemorySegment mapFile(String name, long byteCount) {
    Path path = Path.of(getConnection().spec().sharedMemoryDirectory(), name);
    try (FileChannel channel =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      MemorySegment segment =
          channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, Arena.global());
      segment.load();
      return segment;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static ExecutorService createThreads(String name, int threadCount) {
    return Executors.newFixedThreadPool(
        threadCount, Thread.ofPlatform().name(name).daemon().factory());
  }
}
