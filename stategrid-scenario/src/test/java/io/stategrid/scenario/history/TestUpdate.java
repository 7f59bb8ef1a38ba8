package io.stategrid.scenario.history;

/** The arguments of an update. */
record TestUpdate(UpdateKind kind, int position, long argument, long executionId) {
  static TestUpdate createMark(int position, long price) {
    return new TestUpdate(UpdateKind.MARK, position, price, 0);
  }

  static TestUpdate createFill(int position, long quantity, long executionId) {
    return new TestUpdate(UpdateKind.FILL, position, quantity, executionId);
  }

  /** Creates a reservation in the book of {@code position}. */
  static TestUpdate createReserve(int position, long amount) {
    return new TestUpdate(UpdateKind.RESERVE, position, amount, 0);
  }
}
