package io.stategrid.cli.operator;

import io.stategrid.Grid;
import io.stategrid.cli.csv.KnownNames;
import io.stategrid.cli.csv.NamedFileException;
import io.stategrid.cli.csv.PositionFile;
import io.stategrid.cli.csv.PositionFormat;
import io.stategrid.cli.csv.PositionReader;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.NameKind;
import io.stategrid.risk.OpenOrder;
import io.stategrid.risk.Position;
import io.stategrid.risk.Registry;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads an import's file without a cluster, so that most errors need none, and again if the
 * cluster's terms or currency change its meaning.
 */
final class ImportSource {
  private final Path path;
  private final PositionFormat format;
  private final Consumer<PositionFile> validator;
  private @Nullable PositionFile file;
  private @Nullable IllegalArgumentException error;

  /** {@code validator} throws an {@link IllegalArgumentException} to refuse the file. */
  ImportSource(Path path, PositionFormat format, Consumer<PositionFile> validator) {
    this.path = path;
    this.format = format;
    this.validator = validator;
    PositionFile content = null;
    try {
      content = PositionReader.readFile(path, format, KnownNames.NONE);
      validator.accept(content);
      file = content;
    } catch (IllegalArgumentException e) {
      if (content == null
          ? !(e instanceof NamedFileException)
          : content.names().getInstruments().isEmpty()) {
        throw e;
      }
      error = e;
    }
  }

  /** Throws the file's error, if it is valid only with what a cluster may know. */
  void checkValidity() {
    if (error != null) {
      throw error;
    }
  }

  /** Returns the file with the cluster's ids, and provisional ones for its new names. */
  PositionFile resolveNames(Grid grid) {
    KnownNames known = KnownNames.scanRegistry(grid);
    PositionFile content = file;
    if (content == null || !content.names().agreesWith(known)) {
      content = PositionReader.readFile(path, format, known);
      validator.accept(content);
    }
    Registry registry = new Registry(grid);
    registry.checkPaddedNames(NameKind.BOOK, content.names().getBookNames());
    registry.checkPaddedNames(
        NameKind.INSTRUMENT,
        content.names().getInstruments().stream().map(Instrument::name).toList());
    checkNumericNames(grid, content, known);
    content.names().resolveNames(known, content.books());
    return content;
  }

  /** Commands and gateways could no longer address a position whose id became a name. */
  private static void checkNumericNames(Grid grid, PositionFile content, KnownNames known) {
    Map<Long, String> namesByNumber = new HashMap<>();
    for (Instrument instrument : content.names().getInstruments()) {
      if (Registry.isId(instrument.name())
          && !known.instrumentsByName().containsKey(instrument.name())) {
        namesByNumber.put(Long.parseLong(instrument.name()), instrument.name());
      }
    }
    if (!namesByNumber.isEmpty()) {
      grid.scanTable(
          Position.TABLE,
          (book, row) -> {
            if (row.getLong(Position.QUANTITY) != 0) {
              checkUnusedId(grid, book, namesByNumber.get(row.getLongKey()));
            }
          });
      grid.scanTable(
          OpenOrder.TABLE,
          (book, row) -> checkUnusedId(grid, book, namesByNumber.get(row.get().instrument())));
    }
  }

  private static void checkUnusedId(Grid grid, long book, @Nullable String newName) {
    if (newName != null) {
      throw new IllegalArgumentException(
          "instrument=%s cannot become a name, because book=%s holds it as an id, in a position or an open order. Nothing was loaded"
              .formatted(newName, new Registry(grid).formatId(book)));
    }
  }
}
