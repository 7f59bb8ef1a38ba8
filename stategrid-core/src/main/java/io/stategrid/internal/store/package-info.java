/**
 * Off-heap row storage: {@code ReplicaRows} for the replicas of a partition, and {@code CopyRows}
 * for the local copy that application threads read without locks. Both store each table in a {@code
 * RowTable}. A member's replicas share one {@code MemoryPool}. A copy has its own, in a mapping
 * that other processes read through a {@code CopyReader}. Each pool has one writer thread.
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
 * <p>A copy's unreleased writes wait in its {@code Overlay}. The options that were measured are in
 * {@code store-layout.md}, {@code flat-tables.md} and {@code overlay.md} in {@code
 * journal/decisions}.
 */
@NullMarked
package io.stategrid.internal.store;

import org.jspecify.annotations.NullMarked;
