package io.stategrid.internal.schema;

import io.stategrid.Processor;
import io.stategrid.Schema;
import io.stategrid.Table;

/**
 * 64-bit hashes of the names and layouts of tables and processors, which identify a declaration
 * within one process. They are never stored or sent.
 */
public final class Fingerprints {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private Fingerprints() {}

  /** Hashes everything but the retention. It allocates nothing. */
  public static long computeForTable(Table<?> table) {
    return addSchema(hashName(table.getId(), table.getName()), table.getSchema());
  }

  /** Hashes everything but the function and the priority. It allocates nothing. */
  public static long computeForProcessor(Processor<?, ?> processor) {
    long hash = hashName(processor.getId(), processor.getName());
    return addSchema(addSchema(hash, processor.getArgumentSchema()), processor.getResultSchema());
  }

  static long computeForLayout(RecordLayout layout) {
    return layout.toString().chars().asLongStream().reduce(0, Fingerprints::addWord);
  }

  /** Two names with one id almost certainly differ in their other hash. */
  private static long hashName(int id, String name) {
    return addWord(0, (long) id << Integer.SIZE | Integer.toUnsignedLong(name.hashCode()));
  }

  private static long addSchema(long hash, Schema<?> schema) {
    return addWord(hash, ((RecordSchema<?>) schema).getFingerprint());
  }

  private static long addWord(long hash, long word) {
    long product = (hash ^ word) * MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }
}
