package io.stategrid.internal.copy;

/** The copy that this process writes. */
record OwnCopy(KnownCopy known, CopyWriter writer) {
  boolean isPrivate() {
    return known.term == KnownCopy.PRIVATE_TERM;
  }

  void publishTerm(long term) {
    writer.getMemory().setControlWord(CopyLayout.TERM, term);
    known.term = term;
  }

  /** Stores only what has changed, because every process loads the header in each duty cycle. */
  void publishSuccessor(long successorId, boolean isHandingOver) {
    if (successorId != known.successorId || isHandingOver != known.isHandingOver) {
      writer.getMemory().setControlWord(CopyLayout.SUCCESSOR_ID, successorId);
      writer.getMemory().setControlWord(CopyLayout.IS_HANDING_OVER, isHandingOver ? 1 : 0);
      known.successorId = successorId;
      known.isHandingOver = isHandingOver;
    }
  }
}
