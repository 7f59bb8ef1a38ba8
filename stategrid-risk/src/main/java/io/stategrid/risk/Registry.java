package io.stategrid.risk;

import io.stategrid.Grid;
import io.stategrid.GridException;
import io.stategrid.Outcome;
import io.stategrid.ReadResult;
import io.stategrid.ReadStatus;
import io.stategrid.Table;
import io.stategrid.UpdateResult;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The firm's names, instruments and FX rates. A text that is no registered name, but a {@linkplain
 * #isId number in its plain form}, stands for that id.
 *
 * <p>Thread-safe. Each method is safe to repeat, and throws a {@link GridException} unless the grid
 * has answered. Names never change, so only the first use of each reads the grid.
 */
public final class Registry {
  /** The tables that it reads. A member that does not copy them asks the primary. */
  public static final List<Table<?>> TABLES = List.of(NameEntry.TABLE, FxRate.TABLE);

  /** The tables that a member must copy to register an instrument's code with leading zeros. */
  public static final List<Table<?>> PADDED_NAME_TABLES =
      List.of(Position.TABLE, OpenOrder.TABLE, BookControls.POSITION_TABLE);

  private static final Pattern NUMBER = Pattern.compile("0|-?[1-9]\\d{0,18}");

  /** Earlier releases let a book's or a desk's name be a longer number. */
  private static final int MAX_UNNAMED_LENGTH = 18;

  private static final int MAX_IN_FLIGHT = 256;

  private final Grid grid;

  /** By row key. */
  private final Map<Object, NameEntry> entries = new ConcurrentHashMap<>();

  public Registry(Grid grid) {
    this.grid = grid;
  }

  /**
   * Returns whether {@code text} is a 64-bit integer as {@link Long#toString} writes it. Any other
   * text, such as the account 08123456, is a name, because an order must carry it as it is.
   */
  public static boolean isId(String text) {
    return NUMBER.matcher(text).matches() && new BigInteger(text).bitLength() < Long.SIZE;
  }

  /**
   * Throws an IllegalArgumentException if one of {@code names} is a new code with leading zeros
   * whose number the cluster uses as an id. Earlier releases read the code as that id, so the name
   * would leave its positions and limits behind. Each registration calls it. For an instrument, the
   * member must copy {@link #PADDED_NAME_TABLES}.
   */
  public void checkPaddedNames(NameKind kind, Collection<String> names) {
    PaddedCodes.checkUnused(
        grid,
        kind,
        names.stream()
            .filter(name -> PaddedCodes.isPadded(name) && findEntry(kind, name) == null)
            .toList());
  }

  /** Returns the id of a book's name, which it registers if it is new. The book gets no limit. */
  public long registerBook(String name) {
    return registerBooks(List.of(name)).getFirst();
  }

  /** Calls {@link #registerBook} for many names at once. */
  public List<Long> registerBooks(List<String> names) {
    names.forEach(name -> checkNewName(NameKind.BOOK, name));
    checkPaddedNames(NameKind.BOOK, names);
    List<NameEntry> claims =
        awaitAll(
            names,
            name -> {
              NameEntry entry = findEntry(NameKind.BOOK, name);
              return entry == null
                  ? claimId(NameEntry.of(NameKind.BOOK, name), 0)
                  : CompletableFuture.completedFuture(entry);
            });
    return registerEntries(claims);
  }

  /** Returns the id of a desk's name, which it registers if it is new. */
  public long registerDesk(String name) {
    checkNewName(NameKind.DESK, name);
    checkPaddedNames(NameKind.DESK, List.of(name));
    return registerEntries(List.of(NameEntry.of(NameKind.DESK, name))).getFirst();
  }

  /**
   * Returns {@code instrument} with its id. A currency needs a base currency to be set.
   *
   * @throws IllegalArgumentException if its name has other terms
   */
  public Instrument registerInstrument(Instrument instrument) {
    return registerInstruments(List.of(instrument)).getFirst();
  }

  /** Calls {@link #registerInstrument} for many instruments at once. */
  public List<Instrument> registerInstruments(List<Instrument> instruments) {
    String baseCurrency = getBaseCurrency();
    List<NameEntry> expected =
        instruments.stream().map(instrument -> toEntry(instrument, baseCurrency)).toList();
    checkPaddedNames(NameKind.INSTRUMENT, instruments.stream().map(Instrument::name).toList());
    List<Long> ids = registerEntries(expected);
    List<Instrument> registered = new ArrayList<>();
    for (int index = 0; index < ids.size(); index++) {
      if (ids.get(index) == 0) {
        throw new IllegalArgumentException(
            "%s differs from the registered %s, whose terms never change"
                .formatted(instruments.get(index), getInstrument(instruments.get(index).name())));
      }
      registered.add(
          instruments
              .get(index)
              .withCurrency(expected.get(index).currency())
              .withId(ids.get(index)));
    }
    return registered;
  }

  /** Returns the id that {@code text} stands for, or throws an IllegalArgumentException. */
  public long getBookId(String text) {
    return getId(NameKind.BOOK, text);
  }

  /** Returns the id that {@code text} stands for, or throws an IllegalArgumentException. */
  public long getDeskId(String text) {
    return getId(NameKind.DESK, text);
  }

  /** Returns the instrument that {@code text} stands for, or throws an IllegalArgumentException. */
  public Instrument getInstrument(String text) {
    return getInstrument(getId(NameKind.INSTRUMENT, text));
  }

  /** Returns the instrument, or throws an IllegalArgumentException for an unused reserved id. */
  public Instrument getInstrument(long id) {
    NameEntry entry = findEntry(id);
    return entry != null && entry.kind() == NameKind.INSTRUMENT
        ? entry.toInstrument()
        : Instrument.ofUnnamedId(id);
  }

  /** Returns the id of a registered name, or null. */
  public @Nullable Long findId(NameKind kind, String name) {
    NameEntry entry = findEntry(kind, name);
    return entry == null ? null : entry.id();
  }

  /** Returns the name of a book, a desk or an instrument, or else its number. */
  public String formatId(long id) {
    NameEntry entry = findEntry(id);
    return entry == null ? Long.toString(id) : entry.name();
  }

  /** Calls {@link #formatId} for each id. */
  public List<String> formatIds(Collection<Long> ids) {
    return ids.stream().map(this::formatId).toList();
  }

  /** Returns the currency of all amounts, or an empty string until it is set. */
  public String getBaseCurrency() {
    FxRate base = getValue(grid.get(FxRate.TABLE, Firm.KEY, FxRate.BASE_KEY));
    return base == null ? "" : base.currency();
  }

  /** Sets the currency of all amounts. It throws an IllegalArgumentException if another is set. */
  public void setBaseCurrency(String currency) {
    FxRate base =
        grid.update(
                RegistryProcessors.SET_BASE_CURRENCY, Firm.KEY, FxRate.of(currency, BigDecimal.ONE))
            .getValueOrThrow();
    if (!base.currency().equals(currency)) {
      throw new IllegalArgumentException(
          "currency=%s differs from the base currency %s, which never changes"
              .formatted(currency, base.currency()));
    }
  }

  /**
   * Stores a rate for the books that add an instrument later. A {@link PricePublisher} also
   * revalues the others.
   */
  public FxRate setFxRate(FxRate rate) {
    return grid.update(RegistryProcessors.SET_FX_RATE, Firm.KEY, rate).getValueOrThrow();
  }

  /** Returns the latest rate of an {@link Instrument#currency}, or null if it has had none. */
  public @Nullable FxRate findFxRate(String currency) {
    return currency.isEmpty() ? FxRate.BASE : getValue(grid.get(FxRate.TABLE, Firm.KEY, currency));
  }

  /**
   * Makes {@code book} a holder of {@code instrument}: it gets the terms, and a position to which
   * publishers send prices. Call it before the book's first order or trade in the instrument.
   *
   * @throws IllegalArgumentException if the instrument's currency has had no rate
   */
  public void addInstrument(long book, Instrument instrument) {
    FxRate rate = findFxRate(instrument.currency());
    if (rate == null) {
      throw new IllegalArgumentException(
          "instrument=%s needs an FX rate of currency=%s"
              .formatted(instrument.name(), instrument.currency()));
    }
    TermsArguments terms =
        TermsArguments.of(Map.of(instrument.getRegisteredId(), PositionTerms.of(instrument, rate)));
    grid.update(RiskModel.SET_TERMS, book, terms).getValueOrThrow();
  }

  private long getId(NameKind kind, String text) {
    Long id =
        kind != NameKind.INSTRUMENT && isId(text) && text.length() <= MAX_UNNAMED_LENGTH
            ? null
            : findId(kind, text);
    if (id == null && !isId(text)) {
      throw new IllegalArgumentException(
          "%s=%s is not a registered name%s"
              .formatted(
                  kind.getLabel(),
                  text,
                  PaddedCodes.isPadded(text) ? ". For the id, omit the leading zeros" : ""));
    }
    return id == null ? Long.parseLong(text) : id;
  }

  /** Commands could no longer address the book or desk with that id. */
  private static void checkNewName(NameKind kind, String name) {
    kind.checkName(name);
    if (isId(name) && name.length() <= MAX_UNNAMED_LENGTH) {
      throw new IllegalArgumentException(
          "%s=%s is an id, and needs no name".formatted(kind.getLabel(), name));
    }
  }

  private static NameEntry toEntry(Instrument instrument, String baseCurrency) {
    NameKind.INSTRUMENT.checkName(instrument.name());
    if (!instrument.currency().isEmpty() && baseCurrency.isEmpty()) {
      throw new IllegalArgumentException(
          "instrument=%s has currency=%s, so the base currency must be set first"
              .formatted(instrument.name(), instrument.currency()));
    }
    return instrument
        .withCurrency(instrument.currency().equals(baseCurrency) ? "" : instrument.currency())
        .toEntry();
  }

  private CompletableFuture<NameEntry> claimId(NameEntry entry, int collisionCount) {
    long id = Firm.computeId(entry, collisionCount);
    return grid.updateAsync(RegistryProcessors.CLAIM_ID, id, entry.withId(id))
        .thenCompose(result ->
            result.outcome() == Outcome.REJECTED && result.error() == null
                ? claimId(entry, collisionCount + 1)
                : CompletableFuture.completedFuture(result.getValueOrThrow()));
  }

  private List<Long> registerEntries(List<NameEntry> newEntries) {
    List<Long> ids = new ArrayList<>();
    for (NameBatch.Ids result :
        awaitAll(
            NameBatch.encodeEntries(newEntries),
            batch ->
                grid.updateAsync(RegistryProcessors.REGISTER_NAMES, Firm.KEY, batch)
                    .thenApply(UpdateResult::getValueOrThrow))) {
      for (ByteBuffer buffer = ByteBuffer.wrap(result.ids()); buffer.hasRemaining(); ) {
        ids.add(buffer.getLong());
      }
    }
    return ids;
  }

  private static <T, R> List<R> awaitAll(
      List<T> items, Function<T, CompletableFuture<R>> submitter) {
    List<R> results = new ArrayList<>();
    for (int index = 0; index < items.size(); index += MAX_IN_FLIGHT) {
      List<CompletableFuture<R>> futures =
          items.subList(index, Math.min(items.size(), index + MAX_IN_FLIGHT)).stream()
              .map(submitter)
              .toList();
      for (CompletableFuture<R> future : futures) {
        Throwable failure = future.handle((_, error) -> error).join();
        if (failure != null) {
          throw new GridException(
              "a name was not registered: "
                  + Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
        }
        results.add(future.join());
      }
    }
    return results;
  }

  private @Nullable NameEntry findEntry(NameKind kind, String name) {
    if (name.length() > NameKind.MAX_NAME_LENGTH) {
      return null;
    }
    String key = kind.formatKey(name);
    NameEntry entry = entries.get(key);
    return entry != null ? entry : cacheEntry(grid.get(NameEntry.TABLE, Firm.KEY, key));
  }

  private @Nullable NameEntry findEntry(long id) {
    if (!Firm.isNamed(id)) {
      return null;
    }
    NameEntry entry = entries.get(id);
    return entry != null ? entry : cacheEntry(grid.get(NameEntry.TABLE, Firm.KEY, id));
  }

  private @Nullable NameEntry cacheEntry(ReadResult<NameEntry> result) {
    NameEntry entry = getValue(result);
    if (entry != null) {
      entries.put(entry.id(), entry);
      entries.put(entry.kind().formatKey(entry.name()), entry);
    }
    return entry;
  }

  private static <T> @Nullable T getValue(ReadResult<T> result) {
    return result.status() == ReadStatus.ABSENT ? null : result.getValueOrThrow();
  }
}
