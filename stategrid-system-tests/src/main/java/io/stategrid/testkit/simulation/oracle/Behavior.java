package io.stategrid.testkit.simulation.oracle;

/**
 * What the processor does for one operation.
 *
 * @param writeMask bit {@code i} is set to write slot {@code i}; the head is always written
 * @param deleteMask bit {@code i} is set to delete slot {@code i}, unless it is written
 * @param paddingLength the padding of the arguments and of each written row but the head
 */
public record Behavior(Kind kind, int writeMask, int deleteMask, int paddingLength) {
  /** How the processor ends. The kinds that fail write rows first, which nobody may ever see. */
  public enum Kind {
    WRITE,
    READ_ONLY,
    REJECT,
    THROW,
    OVERSIZED_RESULT,
    OVERSIZED_UPDATE
  }
}
