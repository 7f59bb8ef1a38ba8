package io.stategrid.testkit.simulation.oracle;

/**
 * The value of every row of the model, and the result of its processor.
 *
 * @param executionId the execution that wrote the row
 * @param counter the number of updates applied to the routing key, including that one
 * @param hash the hash chain over those updates
 * @param padding bytes derived from {@code hash}, which vary the row's length
 */
@SuppressWarnings("ArrayRecordComponent") // Schemas map byte[] components; nothing compares cells.
public record Cell(long executionId, long counter, long hash, byte[] padding) {}
