package io.stategrid.risk;

import io.stategrid.IntField;
import io.stategrid.Schema;

/**
 * The result of a loader.
 *
 * @param createdCount the number of books or positions that were created
 * @param existingCount the number that existed
 * @param differingCount the number of either kind that keep another value than the arguments
 * @param tickedCount the number of the differing positions that differ only by the price of a tick
 */
public record LoadResult(int createdCount, int existingCount, int differingCount, int tickedCount) {
  public static final Schema<LoadResult> SCHEMA = Schema.of(LoadResult.class);
  public static final IntField<LoadResult> CREATED_COUNT = SCHEMA.getIntField("createdCount");
  public static final IntField<LoadResult> EXISTING_COUNT = SCHEMA.getIntField("existingCount");
  public static final IntField<LoadResult> DIFFERING_COUNT = SCHEMA.getIntField("differingCount");
  public static final IntField<LoadResult> TICKED_COUNT = SCHEMA.getIntField("tickedCount");
}
