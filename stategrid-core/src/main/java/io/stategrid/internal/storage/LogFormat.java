package io.stategrid.internal.storage;

/**
 * What the records, the segments and the staging ring of one log have in common.
 *
 * @param version the version in each record and in the ring
 * @param nodeId part of each checksum, so that another directory's records are invalid
 */
record LogFormat(int version, long nodeId) {
  /** The format of directory versions 1 and 2, which only {@link LogMigration} reads. */
  static final LogFormat LEGACY = new LogFormat(1, 0);

  static final int CURRENT_VERSION = 2;

  static LogFormat createCurrent(long nodeId) {
    return new LogFormat(CURRENT_VERSION, nodeId);
  }

  boolean isLegacy() {
    return version < CURRENT_VERSION;
  }
}
