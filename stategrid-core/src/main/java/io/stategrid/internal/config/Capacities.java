package io.stategrid.internal.config;

/**
 * The sizes and rates that a member's platform can afford. The protocol is the same with any
 * values.
 *
 * @param memory the off-heap memory of rows and log tails
 * @param requests the path from the application's threads to the agent
 * @param diskLog the log in the data directory
 * @param minTickIntervalNs the shortest automatic tick of an agent that sleeps between duty cycles
 */
public record Capacities(
    Memory memory, Requests requests, DiskLog diskLog, long minTickIntervalNs) {
  /** The manifest has one bit for each, so this is a part of the directory format. */
  public static final int MAX_PARTITION_COUNT = 1024;

  private static final long MILLISECOND_NS = 1_000_000;

  /** For a process with at least 4 cores. */
  public static final Capacities STANDARD =
      new Capacities(
          new Memory(64L << 30, true, 64 << 10, 2 << 20, 16 << 20, 56_000, 1200),
          new Requests(32_768, 1 << 20),
          new DiskLog(
              16 << 20, 32 << 20, 512 << 20, 2L << 30, 5 * MILLISECOND_NS, 100 * MILLISECOND_NS),
          250_000);

  /** For many members in one JVM. A small load reaches every limit, and no thread is started. */
  public static final Capacities SMALL =
      new Capacities(
          new Memory(256L << 20, false, 4 << 10, 4 << 10, 128 << 10, 1024, 48),
          new Requests(256, 48 << 10),
          new DiskLog(
              8 << 10, 256 << 10, 32 << 10, 4 << 20, 2 * MILLISECOND_NS, 20 * MILLISECOND_NS),
          MILLISECOND_NS);

  /**
   * Sizes in the memory pool.
   *
   * @param poolLength the address space of the pool, a power of two of at most 64 GiB
   * @param usesHugePages whether the pool has huge pages, which a thread populates ahead of use
   * @param segmentSplitLength the length at which a replica's hash segment is split
   * @param copySegmentSplitLength the same for a copy. Longer segments save reads a cache miss in
   *     the directory, and stop the writer for longer when they grow.
   * @param undoRingLength the length of the ring of older row versions. 16 MiB hold 116 ms of
   *     48-byte values at 2 million writes per second. The ring of unreleased writes is half as
   *     long.
   * @param logSegmentLength the length of a log tail's segment, whose entries must fit one message
   * @param logSegmentCount how many segments the log tails of all partitions share
   */
  public record Memory(
      long poolLength,
      boolean usesHugePages,
      int segmentSplitLength,
      int copySegmentSplitLength,
      int undoRingLength,
      int logSegmentLength,
      int logSegmentCount) {}

  /**
   * Limits of a caller.
   *
   * @param queueCapacity how many submitted updates may wait for the agent
   * @param cycleBudgetBytes the request bytes of one duty cycle: a fraction of the ring to the
   *     relay. A burst that overran the ring would be lost as a whole, and so would its retries.
   */
  public record Requests(int queueCapacity, int cycleBudgetBytes) {}

  /**
   * Sizes and intervals of the disk log. journal/decisions/disk-log.md has the measurements behind
   * them.
   *
   * @param segmentLength the length of a segment file; part of the format
   * @param ringCapacity the length of the staging ring, a power of two
   * @param minCompactionLength the log length below which nothing is compacted
   * @param maxObsoleteLength the length of compacted but undeleted log at which appends are dropped
   * @param writeIntervalNs how often the ring is written to the segments
   * @param syncIntervalNs how often the segments and the manifest are synced
   */
  public record DiskLog(
      int segmentLength,
      int ringCapacity,
      long minCompactionLength,
      long maxObsoleteLength,
      long writeIntervalNs,
      long syncIntervalNs) {}

  /** Returns the capacities of a process that may use {@code coreCount} cores. */
  public static Capacities selectForCoreCount(int coreCount) {
    return coreCount >= 4
        ? STANDARD
        : new Capacities(STANDARD.memory, STANDARD.requests, STANDARD.diskLog, 2 * MILLISECOND_NS);
  }
}
