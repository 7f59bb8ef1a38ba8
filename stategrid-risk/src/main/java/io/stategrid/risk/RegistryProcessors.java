package io.stategrid.risk;

import io.stategrid.Processor;
import io.stategrid.ProcessorContext;
import io.stategrid.Row;
import io.stategrid.Table;
import io.stategrid.Value;
import java.nio.ByteBuffer;
import java.util.List;

/** The processors that a {@link Registry} calls. Each is safe to repeat. */
final class RegistryProcessors {
  /** Under a book's own routing key, the name for which its id is taken. The row key is 0. */
  static final Table<NameEntry> BOOK_NAME_TABLE =
      Table.ofReplicasOnly("risk.book_names", NameEntry.class);

  /** Returns the id of each name, which it creates if there is none. */
  static final Processor<NameBatch, NameBatch.Ids> REGISTER_NAMES =
      Processor.of(
          "risk.register_names",
          1,
          NameBatch.class,
          NameBatch.Ids.class,
          RegistryProcessors::registerNames);

  /**
   * Takes the routing key for a name, and is rejected if it has another name or any book's rows.
   */
  static final Processor<NameEntry, NameEntry> CLAIM_ID =
      Processor.of(
          "risk.claim_id", 1, NameEntry.class, NameEntry.class, RegistryProcessors::claimId);

  static final Processor<FxRate, FxRate> SET_BASE_CURRENCY =
      Processor.of(
          "risk.set_base_currency",
          1,
          FxRate.class,
          FxRate.class,
          RegistryProcessors::setBaseCurrency);

  static final Processor<FxRate, FxRate> SET_FX_RATE =
      Processor.of(
          "risk.set_fx_rate", 1, FxRate.class, FxRate.class, RegistryProcessors::setFxRate);

  static final List<Table<?>> TABLES =
      List.of(NameEntry.TABLE, FxRate.TABLE, PositionTerms.TABLE, BOOK_NAME_TABLE);
  static final List<Processor<?, ?>> PROCESSORS =
      List.of(
          REGISTER_NAMES,
          CLAIM_ID,
          SET_BASE_CURRENCY,
          SET_FX_RATE,
          MarkClock.READ_CLOCK,
          VenueClocks.READ_LEAD,
          Publications.PUBLISH_TICK,
          Publications.PUBLISH_RATE);

  private RegistryProcessors() {}

  static void setTerms(
      ProcessorContext context, Value<TermsArguments> arguments, Value<RiskResult> result) {
    Row<BookExposure> exposure = BookRows.getExposureRow(context);
    Row<BookLimit> limit = BookRows.getLimitRow(context);
    long sequence = BookRows.getSequence(exposure, limit) + 1;
    for (ByteBuffer items = ByteBuffer.wrap(arguments.get().items()); items.hasRemaining(); ) {
      long instrument = items.getLong();
      PositionTerms terms = TermsArguments.decodeTerms(items);
      if (terms.factor() <= 0
          || terms.factorDecimalPlaces() < 0
          || terms.factorDecimalPlaces() > Instrument.MAX_DECIMAL_PLACES + FxRate.DECIMAL_PLACES) {
        throw new IllegalArgumentException(terms + " must be a result of PositionTerms.of");
      }
      PositionRows.applyTerms(context, instrument, terms, sequence);
    }
    BookRows.finishUpdate(context, RiskStatus.APPLIED, exposure, limit, result);
  }

  private static void registerNames(
      ProcessorContext context, Value<NameBatch> arguments, Value<NameBatch.Ids> result) {
    List<NameEntry> entries = arguments.get().decodeEntries();
    byte[] ids = new byte[entries.size() * Long.BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(ids);
    entries.forEach(entry -> buffer.putLong(registerName(context, entry)));
    result.set(new NameBatch.Ids(ids));
  }

  private static long registerName(ProcessorContext context, NameEntry entry) {
    Row<NameEntry> row = context.getRow(NameEntry.TABLE, entry.kind().formatKey(entry.name()));
    if (!row.exists()) {
      // Only a book has an id already, from CLAIM_ID.
      long id = entry.kind() == NameKind.BOOK ? entry.id() : findFreeId(context, entry);
      row.set(entry.withId(id));
      context.getRow(NameEntry.TABLE, id).set(entry.withId(id));
      return id;
    }
    NameEntry stored = row.get();
    return entry.kind() != NameKind.INSTRUMENT || stored.equals(entry.withId(stored.id()))
        ? stored.id()
        : 0;
  }

  private static long findFreeId(ProcessorContext context, NameEntry entry) {
    for (int collisionCount = 0; ; collisionCount++) {
      long id = Firm.computeId(entry, collisionCount);
      if (!context.getRow(NameEntry.TABLE, id).exists()) {
        return id;
      }
    }
  }

  private static void claimId(
      ProcessorContext context, Value<NameEntry> arguments, Value<NameEntry> result) {
    NameEntry entry = arguments.get();
    Row<NameEntry> row = context.getRow(BOOK_NAME_TABLE, 0);
    if (!row.exists()
        && !BookRows.getLimitRow(context).exists()
        && !BookRows.getExposureRow(context).exists()) {
      row.set(entry);
    }
    if (NameKind.BOOK.formatKey(row.get().name()).equals(NameKind.BOOK.formatKey(entry.name()))) {
      result.set(row.get());
    } else {
      context.reject();
    }
  }

  private static void setBaseCurrency(
      ProcessorContext context, Value<FxRate> arguments, Value<FxRate> result) {
    Row<FxRate> row = context.getRow(FxRate.TABLE, FxRate.BASE_KEY);
    if (!row.exists()) {
      row.set(arguments.get());
    }
    result.set(row.get());
  }

  /** Throws an IllegalArgumentException unless {@code currency} may have a rate. */
  static Row<FxRate> getRateRow(ProcessorContext context, String currency) {
    String baseCurrency = context.getRow(FxRate.TABLE, FxRate.BASE_KEY).get().currency();
    if (baseCurrency.isEmpty() || baseCurrency.equals(currency)) {
      throw new IllegalArgumentException(
          "currency=%s must differ from the base currency, which must be set first; it is \"%s\""
              .formatted(currency, baseCurrency));
    }
    return context.getRow(FxRate.TABLE, currency);
  }

  private static void setFxRate(
      ProcessorContext context, Value<FxRate> arguments, Value<FxRate> result) {
    FxRate rate = arguments.get();
    Row<FxRate> row = getRateRow(context, rate.currency());
    // A rate's time also orders it, so an older rate could be stored only as a renewed one.
    boolean isSuperseded = rate.timeMs() < 0 && -rate.timeMs() <= row.get().timeMs();
    if (rate.timeMs() != FxRate.EXPIRED_TIME_MS && !isSuperseded) {
      long setTimeMs =
          rate.timeMs() < 0
              ? Math.min(-rate.timeMs(), context.getWallTimeMs())
              : context.getWallTimeMs();
      long timeMs = Math.max(setTimeMs, row.get().timeMs() + 1);
      row.set(new FxRate(rate.currency(), rate.rate(), timeMs));
    } else if (!row.exists()) {
      row.set(rate);
    }
    result.set(row.get());
  }
}
