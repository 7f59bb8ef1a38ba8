package io.stategrid.internal.store;

/** What the copies of one member share: the pool, and the ring of their rows' older versions. */
public final class CopyMemory {
  private final MemoryPool pool;
  private final UndoRing undoRing;
  private final RowPrefetcher prefetcher;

  /** Allocates the undo ring from {@code pool}, which holds it until it is closed. */
  public CopyMemory(MemoryPool pool) {
    this.pool = pool;
    undoRing = new UndoRing(pool, pool.getCapacities().undoRingLength());
    prefetcher = new RowPrefetcher(pool, undoRing);
  }

  public WriteBatch getWriteBatch() {
    return pool.getWriteBatch();
  }

  /** Returns an object that keeps the memory mapped for as long as it is reachable. */
  public Object getMapping() {
    return pool.getMapping();
  }

  public MemoryPool getPool() {
    return pool;
  }

  RowPrefetcher getPrefetcher() {
    return prefetcher;
  }

  UndoRing getUndoRing() {
    return undoRing;
  }
}
