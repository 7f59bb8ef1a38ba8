package io.stategrid.fix.ledger;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** The venue's state at {@code timeMs}, when a released gateway and its cluster had ended. */
record VenueArchive(
    long timeMs, FixAcceptor.SequenceNumbers numbers, Ledger ledger, List<FixMessage> reports) {
  private static final String FILE_NAME = "venue.json";
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .changeDefaultVisibility(checker ->
              checker.withGetterVisibility(Visibility.NONE).withFieldVisibility(Visibility.ANY))
          .build();

  static VenueArchive readFile(Path directory) {
    return MAPPER.readValue(directory.resolve(FILE_NAME).toFile(), VenueArchive.class);
  }

  void writeFile(Path directory) {
    MAPPER.writerWithDefaultPrettyPrinter().writeValue(directory.resolve(FILE_NAME).toFile(), this);
  }
}
