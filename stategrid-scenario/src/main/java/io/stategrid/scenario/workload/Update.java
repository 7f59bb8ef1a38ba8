package io.stategrid.scenario.workload;

import io.stategrid.scenario.history.UpdateKind;

/** A reusable description of one update. */
public final class Update {
  private UpdateKind kind = UpdateKind.MARK;
  private int book;
  private int position;
  private long argument;
  private long executionId;
  private boolean isHotKey;

  /** Describes a mark at {@code price}. */
  public void setMark(int book, int position, long price) {
    setFields(UpdateKind.MARK, book, position, price, 0, false);
  }

  /** Describes a fill of a signed {@code quantity}. */
  public void setFill(int book, int position, long quantity, long executionId, boolean isHotKey) {
    setFields(UpdateKind.FILL, book, position, quantity, executionId, isHotKey);
  }

  /** Describes a reservation, or a release if {@code amount} is negative. */
  public void setReserve(int book, long amount) {
    setFields(UpdateKind.RESERVE, book, 0, amount, 0, false);
  }

  /** Makes this update equal to another. */
  public void copyFrom(Update other) {
    setFields(
        other.kind, other.book, other.position, other.argument, other.executionId, other.isHotKey);
  }

  public UpdateKind getKind() {
    return kind;
  }

  public int getBook() {
    return book;
  }

  /** Returns the position of a mark or a fill. */
  public int getPosition() {
    return position;
  }

  /** Returns the price, the quantity or the amount. */
  public long getArgument() {
    return argument;
  }

  public long getExecutionId() {
    return executionId;
  }

  public boolean isHotKey() {
    return isHotKey;
  }

  private void setFields(
      UpdateKind kind, int book, int position, long argument, long executionId, boolean isHotKey) {
    this.kind = kind;
    this.book = book;
    this.position = position;
    this.argument = argument;
    this.executionId = executionId;
    this.isHotKey = isHotKey;
  }
}
