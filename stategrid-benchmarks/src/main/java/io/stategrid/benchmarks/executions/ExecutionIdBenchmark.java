package io.stategrid.benchmarks.executions;

import io.stategrid.Completion;
import io.stategrid.CompletionHandler;
import io.stategrid.Grid;
import io.stategrid.Processor;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.benchmarks.executions.ExecutionBatches.Batch;
import io.stategrid.benchmarks.executions.ExecutionBatches.Counts;
import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.MarkArguments;
import io.stategrid.risk.RiskModel;
import io.stategrid.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.agrona.IoUtil;
import org.agrona.collections.MutableLong;

/**
 * Books executions in three members of this JVM, each of which holds every partition. Half of them
 * go to one book. At 1 million and at {@code idCount}, it reports the memory, the update latency
 * and the failover time, and it fails unless each id is booked once and each resend is a duplicate.
 *
 * <p>Arguments: a parent directory, an {@link IdFormat}, idCount, the ids per update while loading,
 * and {@code failover} or {@code restart}. The first resends a sixteenth of the ids. The second
 * resends all, and again after a restart of the cluster.
 */
public final class ExecutionIdBenchmark {
  private static final int HOST_COUNT = 3;
  private static final long HOT_BOOK = 1;
  private static final int OTHER_BOOK_COUNT = 200;
  private static final long FIRST_ID_COUNT = 1_000_000;
  private static final int IDS_IN_FLIGHT = 8192;
  private static final int SAMPLE_COUNT = 1500;
  private static final int SAMPLED_RESEND_STEP = 17;

  private final TestCluster cluster;
  private final Processor<Batch, Counts> processor;
  private final int batchLength;
  private final long[] otherBooks;
  private final Value<Counts> batchCounts = ExecutionBatches.COUNTS.newValue();
  private int callerIndex;
  private long loadedBatchCount;
  private long nextSingleNumber;

  private ExecutionIdBenchmark(
      TestCluster cluster, Processor<Batch, Counts> processor, int batchLength, long idCount) {
    this.cluster = cluster;
    this.processor = processor;
    this.batchLength = batchLength;
    nextSingleNumber = idCount;
    Grid grid = cluster.getMember(0);
    otherBooks =
        LongStream.iterate(1000, book -> book + 1)
            .filter(book -> grid.getPartitionId(book) != grid.getPartitionId(HOT_BOOK))
            .limit(OTHER_BOOK_COUNT)
            .toArray();
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 5 || !arguments[4].matches("failover|restart")) {
      throw new IllegalArgumentException(
          "expected: directory format idCount idsPerUpdate failover|restart");
    }
    IdFormat format = IdFormat.valueOf(arguments[1].toUpperCase(Locale.ROOT));
    long idCount = Long.parseLong(arguments[2]);
    int batchLength = Integer.parseInt(arguments[3]);
    if (idCount < 2 * FIRST_ID_COUNT || batchLength < 1 || batchLength > 256) {
      throw new IllegalArgumentException(
          "idCount=%d must be at least %d, and idsPerUpdate=%d between 1 and 256"
              .formatted(idCount, 2 * FIRST_ID_COUNT, batchLength));
    }

    RiskModel model = new RiskModel();
    Processor<Batch, Counts> processor = ExecutionBatches.createProcessor(model, format);
    Path directory = Files.createTempDirectory(Path.of(arguments[0]), "execution-ids");
    try (TestCluster cluster =
        TestCluster.start(
            directory,
            HOST_COUNT,
            builder -> model.registerWith(builder).addProcessor(processor))) {
      new ExecutionIdBenchmark(cluster, processor, batchLength, idCount)
          .runPhases(idCount, arguments[4].equals("restart"));
    } finally {
      IoUtil.delete(directory.toFile(), true);
    }
  }

  private void runPhases(long idCount, boolean restartsCluster) {
    createBook(HOT_BOOK);
    LongStream.of(otherBooks).forEach(this::createBook);
    loadIds(FIRST_ID_COUNT);
    long firstMemoryBytes = getCounter("off_heap_bytes");
    long firstSnapshotBytes = getCounter("storage_replica_bytes");
    measureLatency(); // Compiles the path of a single update.
    System.out.printf("ids=%d %s %s%n", FIRST_ID_COUNT, measureLatency(), measureFailover());
    cluster.restartStoppedMembers();

    long firstLogBytes = getCounter("storage_appended_bytes");
    long startNs = System.nanoTime();
    loadIds(idCount);
    double addedCount = (double) (idCount - FIRST_ID_COUNT);
    System.out.printf(
        "loaded in %.1f s; bytes per id on a replica: memory=%.1f snapshot=%.1f log=%.1f%n",
        getSecondsSince(startNs),
        (getCounter("off_heap_bytes") - firstMemoryBytes) / addedCount,
        (getCounter("storage_replica_bytes") - firstSnapshotBytes) / addedCount,
        (getCounter("storage_appended_bytes") - firstLogBytes) / addedCount);
    System.out.printf("ids=%d %s %s%n", idCount, measureLatency(), measureFailover());
    resendIds("the failover", restartsCluster ? 1 : SAMPLED_RESEND_STEP);

    if (restartsCluster) {
      startNs = System.nanoTime();
      cluster.restartStoppedMembers();
      System.out.printf("one member restarted in %.1f s%n", getSecondsSince(startNs));
      IntStream.range(0, HOST_COUNT).forEach(cluster::crash);
      startNs = System.nanoTime();
      cluster.restartStoppedMembers();
      System.out.printf("all members restarted in %.1f s%n", getSecondsSince(startNs));
      resendIds("the restart", 1);
    }
  }

  private void createBook(long book) {
    Grid grid = getCaller();
    grid.update(RiskModel.CREATE_BOOK, book, new AmountArguments(0));
    IntStream.range(0, ExecutionBatches.INSTRUMENT_COUNT)
        .mapToObj(index ->
            grid.updateAsync(
                RiskModel.MARK,
                book,
                new MarkArguments(
                    ExecutionBatches.getInstrument(index), ExecutionBatches.PRICE, 0)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void loadIds(long idCount) {
    submitBatches(loadedBatchCount, idCount / batchLength, 1, true);
    loadedBatchCount = idCount / batchLength;
  }

  private void resendIds(String event, int batchStep) {
    long duplicateCount = submitBatches(0, loadedBatchCount, batchStep, false);
    System.out.printf("after %s, all %d resent ids are duplicates%n", event, duplicateCount);
  }

  /** Returns the number of ids, each of which has had the expected status. */
  private long submitBatches(long firstBatch, long endBatch, int batchStep, boolean isNew) {
    MutableLong confirmedCount = new MutableLong();
    CompletionHandler handler = completion -> confirmedCount.addAndGet(getCount(completion, isNew));
    Value<Batch> arguments = ExecutionBatches.BATCH.newValue();
    long submittedCount = 0;
    try (UpdateSession session =
        getCaller().openSession(Math.min(IDS_IN_FLIGHT / batchLength, 2048))) {
      for (long batch = firstBatch; batch < endBatch; batch += batchStep) {
        long book = batch % 2 == 0 ? HOT_BOOK : otherBooks[(int) (batch / 2 % OTHER_BOOK_COUNT)];
        arguments.set(new Batch(batch * batchLength, batchLength));
        while (!session.trySubmit(processor, book, arguments, batch)) {
          session.poll(handler, 1, TimeUnit.SECONDS);
        }
        submittedCount += batchLength;
      }
      while (session.getInFlightCount() > 0) {
        session.poll(handler, 1, TimeUnit.SECONDS);
      }
    }
    if (confirmedCount.get() != submittedCount) {
      throw new IllegalStateException(
          "only confirmedCount=%d of submittedCount=%d ids had the status for isNew=%b"
              .formatted(confirmedCount.get(), submittedCount, isNew));
    }
    return submittedCount;
  }

  private long getCount(Completion completion, boolean isNew) {
    if (!completion.hasResult()) {
      throw new IllegalStateException(
          "an update has outcome=" + completion.getOutcome() + " error=" + completion.getError());
    }
    completion.copyResultTo(batchCounts);
    return batchCounts.getLong(
        isNew ? ExecutionBatches.APPLIED_COUNT : ExecutionBatches.DUPLICATE_COUNT);
  }

  private String measureLatency() {
    callerIndex = (cluster.findPrimaryIndex(HOT_BOOK) + 1) % HOST_COUNT;
    Histogram latenciesNs = new Histogram(3);
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      latenciesNs.recordValue(timeNewExecutionNs());
    }
    return "update ms: p50=%.2f p99=%.2f max=%.2f"
        .formatted(
            latenciesNs.getValueAtPercentile(50) / 1e6,
            latenciesNs.getValueAtPercentile(99) / 1e6,
            latenciesNs.getMaxValue() / 1e6);
  }

  /** Stops the hot book's primary during a stream of updates, and reports their longest latency. */
  private String measureFailover() {
    int primaryIndex = cluster.findPrimaryIndex(HOT_BOOK);
    callerIndex = (primaryIndex + 1) % HOST_COUNT;
    CompletableFuture<Void> crash = CompletableFuture.runAsync(() -> cluster.crash(primaryIndex));
    long maxLatencyNs = 0;
    for (int sample = 0; sample < SAMPLE_COUNT / 4 || !crash.isDone(); sample++) {
      maxLatencyNs = Math.max(maxLatencyNs, timeNewExecutionNs());
    }
    crash.join();
    return "failover ms: %.1f".formatted(maxLatencyNs / 1e6);
  }

  private long timeNewExecutionNs() {
    Batch batch = new Batch(nextSingleNumber++, 1);
    long startNs = System.nanoTime();
    Counts counts = getCaller().update(processor, HOT_BOOK, batch).value();
    long durationNs = System.nanoTime() - startNs;
    if (counts == null || counts.appliedCount() != 1) {
      throw new IllegalStateException("batch=" + batch + " was not applied: counts=" + counts);
    }
    return durationNs;
  }

  private Grid getCaller() {
    return cluster.getMember(callerIndex);
  }

  /** Returns the greatest value among the members. */
  private long getCounter(String name) {
    return IntStream.range(0, HOST_COUNT)
        .mapToLong(
            index -> cluster.getMember(index).getStatistics().counters().getOrDefault(name, 0L))
        .max()
        .orElseThrow();
  }

  private static double getSecondsSince(long startNs) {
    return (System.nanoTime() - startNs) / 1e9;
  }
}
