package io.stategrid.risk;

import io.stategrid.Row;

/** Reusable holders of the rows that a book's worst cases need at one version. */
final class BookTotalRows {
  final Row<BookExposure> exposure = BookExposure.TABLE.newRow().setKey(BookExposure.KEY);
  final Row<BookLimit> limit = BookLimit.TABLE.newRow().setKey(BookLimit.KEY);
  final Row<BookControls> controls = BookControls.TABLE.newRow().setKey(BookControls.KEY);
  final Row<?>[] rows = {exposure, limit, controls};

  WorstCases computeWorstCases() {
    return WorstCases.computeWorstCases(exposure, limit, controls);
  }

  long computeHeadroom() {
    return WorstCases.computeHeadroom(exposure, limit, controls);
  }
}
