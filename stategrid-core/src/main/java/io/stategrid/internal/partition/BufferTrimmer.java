package io.stategrid.internal.partition;

import io.stategrid.internal.execution.ProcessorRunner;
import io.stategrid.internal.replication.Replica;

/** Shrinks an owner's heap buffers that a burst has grown, one replica at a time. */
final class BufferTrimmer {
  /**
   * A buffer keeps the size that it has needed within this time, so steady load allocates nothing.
   */
  private static final long PERIOD_NS = 2_000_000_000;

  private final ProcessorRunner runner;
  private long nextTrimNs;
  private int replicaIndex;

  BufferTrimmer(ProcessorRunner runner) {
    this.runner = runner;
  }

  void trimBuffers(Replica[] replicas, long nowNs) {
    if (nowNs < nextTrimNs || replicas.length == 0) {
      return;
    }
    nextTrimNs = nowNs + PERIOD_NS / replicas.length;
    replicaIndex = (replicaIndex + 1) % replicas.length;
    replicas[replicaIndex].getAppliedState().getCallers().trimRecords();
    if (replicaIndex == 0) {
      runner.trimBuffers();
    }
  }
}
