package io.stategrid.benchmarks.api;

import io.stategrid.Completion;
import io.stategrid.GridException;
import io.stategrid.ReadStatus;
import io.stategrid.Row;
import io.stategrid.UpdateSession;
import io.stategrid.Value;
import io.stategrid.benchmarks.api.LoadedCluster.Counter;
import io.stategrid.benchmarks.api.LoadedCluster.Entry;
import io.stategrid.benchmarks.api.LoadedCluster.Target;
import java.util.concurrent.locks.LockSupport;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;

/**
 * Measures {@code tryRead} and a pipelined {@link UpdateSession}. JMH's {@code -prof gc} counts the
 * allocation of every thread in the JVM, so it includes the agents of all three members. Subtract
 * the allocation rate of {@link #sleepWhileIdle}, which does not depend on the operations.
 */
@State(Scope.Thread)
@SuppressWarnings("NullAway.Init") // JMH calls openSession.
public class NonBlockingApiBenchmark extends ClusterBenchmark {
  private static final int WINDOW = 4096;

  private final Row<Entry> row = LoadedCluster.ENTRIES.newRow();
  private final Value<Target> arguments = LoadedCluster.INCREMENT.getArgumentSchema().newValue();
  private final Value<Counter> result = LoadedCluster.INCREMENT.getResultSchema().newValue();
  private UpdateSession session;
  private Completion completion;

  /** Shows how many reads were refused, because those are faster than an answer. */
  @State(Scope.Thread)
  @AuxCounters(AuxCounters.Type.EVENTS)
  public static class ReadCounts {
    public long presentReads;
    public long staleReads;
  }

  @Setup
  public void openSession(LoadedCluster cluster) {
    session = cluster.getGrid().openSession(WINDOW);
    completion = session.newCompletion();
    row.set(cluster.getEntry());
  }

  @Benchmark
  public long tryRead(LoadedCluster cluster, ReadCounts counts) {
    int index = cluster.chooseIndex();
    ReadStatus status = cluster.getGrid().tryRead(index, cluster.selectKey(row, index));
    if (status == ReadStatus.STALE) {
      counts.staleReads++;
      return 0;
    }
    if (status != ReadStatus.PRESENT) {
      throw new GridException("the row with index=" + index + " has status=" + status);
    }
    counts.presentReads++;
    return row.getLong(LoadedCluster.COUNTER);
  }

  /** The time per operation is the inverse of the update rate, not a latency. */
  @Benchmark
  public void trySubmit(LoadedCluster cluster) {
    int index = cluster.chooseIndex();
    arguments.setString(LoadedCluster.NAME, cluster.getName(index));
    while (!session.trySubmit(LoadedCluster.INCREMENT, index, arguments, index)) {
      pollSession();
    }
  }

  @Benchmark
  public void tryPut(LoadedCluster cluster) {
    int index = cluster.chooseIndex();
    while (!session.tryPut(index, cluster.selectKey(row, index), index)) {
      pollSession();
    }
  }

  @Benchmark
  public void sleepWhileIdle() {
    LockSupport.parkNanos(1_000_000);
  }

  private void pollSession() {
    while (session.poll(completion)) {
      LoadedCluster.requireApplied(completion.getOutcome());
      if (completion.hasResult()) {
        completion.copyResultTo(result);
      }
    }
    Thread.onSpinWait();
  }
}
