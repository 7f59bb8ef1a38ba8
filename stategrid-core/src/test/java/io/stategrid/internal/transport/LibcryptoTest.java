package io.stategrid.internal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import org.junit.jupiter.api.Test;

final class LibcryptoTest {
  @Test
  void fallbackToJdkLogsWarningThatNamesEachLibrary() {
    var _ = Libcrypto.isAvailable(); // The class's own search precedes the recording.
    Logger logger = Logger.getLogger(Libcrypto.class.getName());
    List<LogRecord> records = new ArrayList<>();
    logger.setFilter(record -> !records.add(record));
    try {
      assertNull(
          Libcrypto.findLibrary(name -> {
            throw new IllegalArgumentException(name);
          }));
    } finally {
      logger.setFilter(null);
    }

    assertEquals(List.of(Level.WARNING), records.stream().map(LogRecord::getLevel).toList());
    String message = new SimpleFormatter().formatMessage(records.getFirst());
    assertTrue(message.contains("libcrypto.so.3") && message.contains("libcrypto.so.4"), message);
  }
}
