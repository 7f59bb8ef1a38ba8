package io.stategrid.scenario.history;

import io.stategrid.Row;
import io.stategrid.risk.BookExposure;
import io.stategrid.risk.BookLimit;
import io.stategrid.risk.Position;
import java.util.List;

/** Drives a recorder with the answers of {@link ReferenceBook}s. */
final class TestCaller {
  final HistoryRecorder recorder;
  final ReadTicket ticket = new ReadTicket();
  final Row<Position> position = Position.TABLE.newRow();
  final Row<BookExposure> exposure = BookExposure.TABLE.newRow();
  final Row<BookLimit> limit = BookLimit.TABLE.newRow();
  private final UniformState state;

  TestCaller(UniformState state, HistoryRecorder recorder) {
    this.state = state;
    this.recorder = recorder;
  }

  int beginUpdate(TestUpdate update) {
    return recorder.beginUpdate(
        update.kind(),
        update.position() / state.positionsPerBook(),
        update.position(),
        update.argument(),
        update.executionId());
  }

  void runUpdate(ReferenceBook book, TestUpdate update) {
    recorder.completeUpdate(beginUpdate(update), book.applyUpdate(update));
  }

  /** Begins a read, and fills the rows, which a test may change before it completes the read. */
  void beginRead(ReferenceBook book, ReadKind kind, int positionIndex) {
    recorder.beginLocalRead(ticket, kind, positionIndex / state.positionsPerBook(), positionIndex);
    book.copyPosition(positionIndex, position);
    book.copyExposure(exposure);
    book.copyLimit(limit);
  }

  void completeRead() {
    recorder.completeLocalRead(ticket, position, exposure, limit);
  }

  void completeForwardedRead() {
    recorder.completeForwardedRead(ticket, position, exposure, limit);
  }

  void runRead(ReferenceBook book, ReadKind kind, int positionIndex) {
    beginRead(book, kind, positionIndex);
    completeRead();
  }

  void runFinalCheck(List<ReferenceBook> books) {
    recorder.beginFinalCheck();
    for (int book = 0; book < books.size(); book++) {
      int first = state.getFirstPosition(book);
      runUpdate(books.get(book), TestUpdate.createReserve(first, 0));
      for (int index = first; index < state.getFirstPosition(book + 1); index++) {
        runRead(books.get(book), ReadKind.POSITION, index);
      }
      runRead(books.get(book), ReadKind.EXPOSURE, first);
      runRead(books.get(book), ReadKind.LIMIT, first);
    }
  }
}
