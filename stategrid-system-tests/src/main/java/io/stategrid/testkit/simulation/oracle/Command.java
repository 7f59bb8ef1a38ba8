package io.stategrid.testkit.simulation.oracle;

/**
 * The arguments of the model's processor.
 *
 * @param operationId the index of the operation in the oracle, which also knows what it does
 * @param padding bytes that vary the request's length
 */
@SuppressWarnings("ArrayRecordComponent") // Schemas map byte[] components; nothing compares them.
public record Command(long operationId, byte[] padding) {}
