package io.stategrid.cli.csv;

import io.stategrid.Grid;
import io.stategrid.ScanResult;
import io.stategrid.risk.Firm;
import io.stategrid.risk.FxRate;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.NameEntry;
import io.stategrid.risk.NameKind;
import io.stategrid.risk.Registry;
import java.util.HashMap;
import java.util.Map;

/**
 * What a cluster has registered.
 *
 * @param booksByKey by {@link NameKind#formatKey}
 * @param baseCurrency empty if it is not set
 */
public record KnownNames(
    Map<String, Long> booksByKey,
    Map<String, Instrument> instrumentsByName,
    Map<String, FxRate> ratesByCurrency,
    String baseCurrency) {
  /** For a file that is read without a cluster. */
  public static final KnownNames NONE = new KnownNames(Map.of(), Map.of(), Map.of(), "");

  /** Reads a member that copies {@link Registry#TABLES}. */
  public static KnownNames scanRegistry(Grid grid) {
    KnownNames names =
        new KnownNames(
            new HashMap<>(),
            new HashMap<>(),
            new HashMap<>(),
            new Registry(grid).getBaseCurrency());
    ScanResult scan = grid.scan(Firm.KEY, NameEntry.TABLE, FxRate.TABLE);
    scan.forEachRow(
        NameEntry.TABLE,
        (_, row) -> {
          if (row.hasStringKey()) {
            NameEntry entry = row.get();
            if (entry.kind() == NameKind.BOOK) {
              names.booksByKey.put(row.getStringKey(), entry.id());
            } else if (entry.kind() == NameKind.INSTRUMENT) {
              names.instrumentsByName.put(entry.name(), entry.toInstrument());
            }
          }
        });
    scan.forEachRow(
        FxRate.TABLE,
        (_, row) -> {
          if (row.hasStringKey()) {
            names.ratesByCurrency.put(row.getStringKey(), row.get());
          }
        });
    return names;
  }
}
