/**
 * Off-heap row storage: {@code ReplicaRows} for the replicas of a partition, and {@code CopyRows}
 * for the local copy that application threads read without locks. Both store each table in a {@code
 * RowTable}, and all stores of a member share one {@code MemoryPool} and one writer thread.
 *
 * <p>Readers never write to shared memory and never register, so a paused reader delays nothing.
 * The writer reuses memory at once, and a reader may therefore load arbitrary bytes. Three rules
 * make that harmless:
 *
 * <ol>
 *   <li>Every offset is masked into a mapping that outlives all readers, and every length is
 *       limited by its bit width, so no load can fault and no loop is unbounded.
 *   <li>A table's structure version rises before any of its memory changes purpose, and a slot's
 *       header changes before its value does. A reader checks both after it has copied a row.
 *   <li>Before it changes a slot, the writer saves the row in the {@code UndoRing}. A reader that
 *       meets a write in progress takes that record and does not wait.
 * </ol>
 *
 * <p>The options that were measured are in {@code journal/decisions/store-layout.md}.
 */
@NullMarked
package io.stategrid.internal.store;

import org.jspecify.annotations.NullMarked;
