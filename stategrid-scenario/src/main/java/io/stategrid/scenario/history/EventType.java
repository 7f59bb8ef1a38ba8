package io.stategrid.scenario.history;

/** The type of a history record. The ordinals are part of the file format. */
enum EventType {
  /** A free slot, or the zero-filled tail that a power loss leaves. */
  NONE,
  MARK,
  FILL,
  RESERVE,
  /** One row of a sampled read. */
  READ,
  /** A violation that the recorder found in its own process. */
  VIOLATION,
  /** Further violations of one kind, without details. */
  VIOLATION_COUNT,
  /** Reads that were checked in the process since the previous such record. */
  READ_COUNT,
  /** The last record of a history from which no submitted update is missing. */
  END,
  /** The first record of a history that holds only a sample of the updates with a result. */
  SAMPLING,
  /** The {@link BookSummaries} of one book. A sampled history that was closed has one per book. */
  BOOK_SUMMARY;

  boolean isUpdate() {
    return this == MARK || this == FILL || this == RESERVE;
  }
}
