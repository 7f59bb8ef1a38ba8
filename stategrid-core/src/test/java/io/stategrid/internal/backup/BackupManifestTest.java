package io.stategrid.internal.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.stategrid.GridException;
import io.stategrid.internal.catalog.Catalog;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BackupManifestTest {
  private static final int VERSION_OFFSET = 8;
  private static final Path PATH = Path.of("manifest");

  private final byte[] bytes = new BackupManifest(7, "c", 0, Catalog.EMPTY, List.of()).encode();

  /** Release 0.4 reads only version 1, and cannot see the execution ids of later releases. */
  @Test
  void writesVersionThatEarlierReleasesRefuse() {
    assertEquals(2, bytes[VERSION_OFFSET]);
    assertEquals(7, BackupManifest.decode(PATH, bytes).backupId());
  }

  @Test
  void refusesLaterVersion() {
    bytes[VERSION_OFFSET]++;
    int bodyLength = bytes.length - Long.BYTES;
    ByteBuffer.wrap(bytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(bodyLength, BackupManifest.computeChecksum(bytes, bodyLength));

    GridException failure =
        assertThrows(GridException.class, () -> BackupManifest.decode(PATH, bytes));

    assertTrue(failure.getMessage().contains("formatVersion=3"), failure.getMessage());
  }
}
