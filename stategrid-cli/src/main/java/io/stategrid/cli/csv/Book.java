package io.stategrid.cli.csv;

import java.util.BitSet;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** One book of a position file. Amounts are fixed-point numbers, as in the risk model. */
public final class Book {
  private static final int ITEM_LENGTH = 3;

  private long id;

  /** Instrument, quantity and mark price of each position. */
  private final LongArrayList items = new LongArrayList();

  private final BitSet invalidMarkIndexes = new BitSet();
  private final BitSet unmarkedIndexes = new BitSet();
  private boolean hasOtherLimits;
  private @Nullable Long limit;
  private boolean isLimitAmbiguous;
  private long exportedMarkTimeMs;
  private @Nullable BookState state;
  private boolean hasStateValues = true;
  private boolean hasHaltFromCluster;

  public Book(long id) {
    this.id = id;
  }

  public long getId() {
    return id;
  }

  void setId(long newId) {
    id = newId;
  }

  /** Replaces the instruments that are keys of {@code newIds}, whose missing value is 0. */
  void replaceInstruments(Long2LongHashMap newIds) {
    for (int index = 0; index < getPositionCount() && !newIds.isEmpty(); index++) {
      long newId = newIds.get(getInstrument(index));
      if (newId != 0) {
        items.setLong(index * ITEM_LENGTH, newId);
      }
    }
  }

  public @Nullable Long getLimit() {
    return limit;
  }

  public void setLimit(long limit) {
    this.limit = limit;
  }

  /**
   * Returns whether the limit is only on rows in a foreign currency, and no option says its own.
   */
  public boolean isLimitAmbiguous() {
    return isLimitAmbiguous;
  }

  void setLimitAmbiguous(boolean isAmbiguous) {
    isLimitAmbiguous = isAmbiguous;
  }

  /** See {@link io.stategrid.risk.MarkTimes#exportedTimeMs}. */
  public long getExportedMarkTimeMs() {
    return exportedMarkTimeMs;
  }

  public void setExportedMarkTimeMs(long timeMs) {
    exportedMarkTimeMs = timeMs;
  }

  /** Returns null if the file says nothing about it. */
  public @Nullable BookState getState() {
    return state;
  }

  public void setState(BookState state) {
    this.state = state;
  }

  /**
   * Returns false if the state says nothing about the halt, the reserved amount and the mark age.
   */
  public boolean hasStateValues() {
    return hasStateValues;
  }

  /** Returns whether a comparison has added the halt to the state, which the file lacks. */
  public boolean hasHaltFromCluster() {
    return hasHaltFromCluster;
  }

  public void setHaltFromCluster() {
    hasHaltFromCluster = true;
  }

  void setStateValuesIgnored() {
    hasStateValues = false;
  }

  public void addPosition(long instrument, long quantity, long markPrice, boolean isMarkInvalid) {
    invalidMarkIndexes.set(getPositionCount(), isMarkInvalid);
    items.addLong(instrument);
    items.addLong(quantity);
    items.addLong(markPrice);
  }

  public int getPositionCount() {
    return items.size() / ITEM_LENGTH;
  }

  public long getInstrument(int index) {
    return items.getLong(index * ITEM_LENGTH);
  }

  public long getQuantity(int index) {
    return items.getLong(index * ITEM_LENGTH + 1);
  }

  public long getMarkPrice(int index) {
    return items.getLong(index * ITEM_LENGTH + 2);
  }

  /** Returns whether the exported book had a parent, limits or halts that no file can hold. */
  public boolean hasOtherLimits() {
    return hasOtherLimits;
  }

  public void setOtherLimits(boolean isPresent) {
    hasOtherLimits = isPresent;
  }

  /** Returns whether the price only values the position, and permits no order. */
  public boolean isMarkInvalid(int index) {
    return invalidMarkIndexes.get(index);
  }

  /** Returns whether only a trade has priced the position, so that its value is unknown. */
  public boolean isUnmarked(int index) {
    return unmarkedIndexes.get(index);
  }

  public void setLastPositionUnmarked() {
    unmarkedIndexes.set(getPositionCount() - 1);
  }

  boolean hasUnmarkedPositions() {
    return !unmarkedIndexes.isEmpty();
  }

  boolean hasInvalidMarks() {
    return !invalidMarkIndexes.isEmpty();
  }
}
