package io.stategrid;

import io.stategrid.internal.schema.Identifiers;

/**
 * A named and versioned {@link EntryProcessor} with arguments {@code A} and result {@code R}.
 * Callers send its id, never code, so every process that can own partitions registers it in its
 * {@link GridConfig}. Immutable and thread-safe.
 */
public final class Processor<A, R> {
  private final int id;
  private final String name;
  private final int version;
  private final Schema<A> argumentSchema;
  private final Schema<R> resultSchema;
  private final EntryProcessor<A, R> function;
  private final boolean isLowPriority;
  private final boolean reusesHandles;
  private final boolean ignoresMemoryLimit;

  private Processor(
      String name,
      int version,
      Schema<A> argumentSchema,
      Schema<R> resultSchema,
      EntryProcessor<A, R> function,
      boolean isLowPriority,
      boolean reusesHandles,
      boolean ignoresMemoryLimit) {
    this.ignoresMemoryLimit = ignoresMemoryLimit;
    this.id = Identifiers.computeProcessorId(name, version);
    this.name = name;
    this.version = version;
    this.argumentSchema = argumentSchema;
    this.resultSchema = resultSchema;
    this.function = function;
    this.isLowPriority = isLowPriority;
    this.reusesHandles = reusesHandles;
  }

  /**
   * Declares a processor.
   *
   * @param name 1 to 100 letters, digits and the characters {@code _ . -}
   * @param version at least 1; a change of behaviour needs a new version
   */
  public static <A extends Record, R extends Record> Processor<A, R> of(
      String name,
      int version,
      Class<A> argumentType,
      Class<R> resultType,
      EntryProcessor<A, R> function) {
    return new Processor<>(
        name,
        version,
        Schema.of(argumentType),
        Schema.of(resultType),
        function,
        false,
        false,
        false);
  }

  /**
   * Returns this processor for calls that a later one replaces, such as market prices. Once the
   * caller's updates to a partition have been backlogged for a second, such calls, and the unsent
   * ones, end at once as {@link Outcome#NOT_APPLIED}, so that they cannot delay the others.
   */
  public Processor<A, R> withLowPriority() {
    return new Processor<>(
        name,
        version,
        argumentSchema,
        resultSchema,
        function,
        true,
        reusesHandles,
        ignoresMemoryLimit);
  }

  public boolean isLowPriority() {
    return isLowPriority;
  }

  /**
   * Returns this processor with calls that allocate nothing: every call receives the same context,
   * argument, result and row objects. That saves about 100 bytes for each call, but no measurable
   * CPU time. Use it for a frequent processor that is known to keep none of them, because a
   * collection pauses every partition of the member.
   *
   * <p>It is off by default, because a kept object then throws only between calls and on other
   * threads. Within a later call, it refers to that call's data. See
   * journal/decisions/reused-handles.md.
   */
  public Processor<A, R> withReusedHandles() {
    return new Processor<>(
        name,
        version,
        argumentSchema,
        resultSchema,
        function,
        isLowPriority,
        true,
        ignoresMemoryLimit);
  }

  public boolean reusesHandles() {
    return reusesHandles;
  }

  /**
   * Returns this processor for rare, small updates that must also apply when a member's row memory
   * is full, such as an operator's emergency stop.
   */
  public Processor<A, R> withoutMemoryLimit() {
    return new Processor<>(
        name, version, argumentSchema, resultSchema, function, isLowPriority, reusesHandles, true);
  }

  public boolean ignoresMemoryLimit() {
    return ignoresMemoryLimit;
  }

  /** Returns a hash of the name and the version, at least 16. */
  public int getId() {
    return id;
  }

  public String getName() {
    return name;
  }

  public int getVersion() {
    return version;
  }

  public Schema<A> getArgumentSchema() {
    return argumentSchema;
  }

  public Schema<R> getResultSchema() {
    return resultSchema;
  }

  public EntryProcessor<A, R> getFunction() {
    return function;
  }

  @Override
  public String toString() {
    return name + "@" + version;
  }
}
