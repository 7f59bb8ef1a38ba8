package io.stategrid.internal.transport;

/** A separately sealed part of a packet. The tag of one kind is never valid for the other. */
enum Section {
  HEAD(1),
  BODY(2);

  /** The value that a {@link SectionGuard} authenticates. It is not sent. */
  final int code;

  Section(int code) {
    this.code = code;
  }
}
