package io.stategrid.scenario.history;

/**
 * The layout of a history record, little endian. {@link Event} describes the fields.
 *
 * <pre>
 *  0 type u8 | 1 status or violation kind u8 | 2 isFinal u8 | 3 unused | 4 key i32
 *  8 sequence i32            | 12 ordinal i32
 * 16 startNs i64             | 24 endNs i64
 * 32 argument or count i64   | 40 executionId i64
 * 48 amount i64              | 56 markPrice i64
 * 64 exposure i64
 * </pre>
 *
 * A book summary has its fields from offset 24.
 */
final class RecordLayout {
  static final int TYPE = 0;
  static final int STATUS = 1;
  static final int IS_FINAL = 2;
  static final int KEY = 4;
  static final int SEQUENCE = 8;
  static final int ORDINAL = 12;
  static final int START = 16;
  static final int END = 24;
  static final int ARGUMENT = 32;
  static final int EXECUTION_ID = 40;
  static final int AMOUNT = 48;
  static final int MARK_PRICE = 56;
  static final int EXPOSURE = 64;
  static final int LENGTH = 72;

  private RecordLayout() {}
}
