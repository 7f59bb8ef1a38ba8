package io.stategrid;

/**
 * A reusable holder for one row of a table: a key, and the value and version last read into it.
 *
 * <p>The components of an absent row read as zero or empty, and a setter creates the row. Inside an
 * {@link EntryProcessor}, a setter or {@link #delete} is the write; elsewhere they change only this
 * holder.
 */
public interface Row<T> extends Value<T> {
  Table<T> getTable();

  /** Selects a long key and returns this row. The value is unchanged. */
  Row<T> setKey(long key);

  /**
   * Selects a string key and returns this row. The value is unchanged. A string key never equals a
   * long key.
   *
   * @throws IllegalArgumentException unless {@code key} has 1 to 255 bytes in UTF-8
   */
  Row<T> setKey(CharSequence key);

  boolean hasStringKey();

  /** Returns the key, or throws an {@link IllegalStateException} if it is a string. */
  long getLongKey();

  /** Returns the key, or throws an {@link IllegalStateException} if it is a long. */
  String getStringKey();

  boolean exists();

  /**
   * Returns the version of the row's last write, or 0 for a row that was read as absent. Versions
   * of one partition only increase.
   */
  long getVersion();

  /** Makes the row absent. */
  void delete();
}
