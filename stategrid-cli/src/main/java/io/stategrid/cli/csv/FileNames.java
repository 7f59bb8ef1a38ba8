package io.stategrid.cli.csv;

import io.stategrid.risk.Firm;
import io.stategrid.risk.FxRate;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.MarkTimes;
import io.stategrid.risk.NameKind;
import io.stategrid.risk.PositionTerms;
import io.stategrid.risk.Registry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * The names, terms and FX rates of a position file. Its ids are provisional until {@link
 * #registerNames} has replaced them.
 */
public final class FileNames {
  private final Long2ObjectHashMap<String> namesByBook = new Long2ObjectHashMap<>();
  private final Map<String, Long> booksByKey = new HashMap<>();
  private final Long2ObjectHashMap<Instrument> instrumentsById = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<PositionTerms> termsById = new Long2ObjectHashMap<>();
  private final Map<String, FxRate> ratesByCurrency = new TreeMap<>();
  private final Map<String, Long> exportedRateTimesMs = new HashMap<>();
  private String baseCurrency = "";
  private Set<String> statedCurrencies = Set.of();

  /** Returns the names of {@code books}, whose ids are a cluster's. */
  public static FileNames lookUpNames(Registry registry, List<Book> books) {
    FileNames names = new FileNames();
    for (Book book : books) {
      if (Firm.isNamed(book.getId())) {
        names.namesByBook.put(book.getId(), registry.formatId(book.getId()));
      }
      for (int index = 0; index < book.getPositionCount(); index++) {
        long id = book.getInstrument(index);
        if (Firm.isNamed(id) && !names.instrumentsById.containsKey(id)) {
          Instrument instrument = registry.getInstrument(id);
          names.instrumentsById.put(id, instrument);
          if (!instrument.currency().isEmpty()) {
            names.ratesByCurrency.computeIfAbsent(instrument.currency(), registry::findFxRate);
          }
        }
      }
    }
    names.baseCurrency = names.instrumentsById.isEmpty() ? "" : registry.getBaseCurrency();
    return names;
  }

  /** Returns the rate of each foreign currency. One that is not the cluster's has the time 0. */
  public Map<String, FxRate> getRatesByCurrency() {
    return ratesByCurrency;
  }

  /** Returns when each rate of an export was set, or {@link MarkTimes#UNKNOWN_TIME_MS}. */
  public Map<String, Long> getExportedRateTimesMs() {
    return exportedRateTimesMs;
  }

  public void putRate(FxRate rate) {
    ratesByCurrency.put(rate.currency(), rate);
    termsById.clear();
  }

  /** Returns the terms of one of the file's instruments, at the file's rate. */
  public PositionTerms getTerms(long id) {
    PositionTerms terms = termsById.get(Firm.hasTerms(id) ? id : 0);
    if (terms == null) {
      Instrument instrument = Firm.hasTerms(id) ? getInstrument(id) : Instrument.ofUnnamedId(0);
      terms =
          PositionTerms.of(
              instrument, ratesByCurrency.getOrDefault(instrument.currency(), FxRate.BASE));
      termsById.put(Firm.hasTerms(id) ? id : 0, terms);
    }
    return terms;
  }

  public List<String> getBookNames() {
    return new ArrayList<>(namesByBook.values());
  }

  public List<Instrument> getInstruments() {
    return new ArrayList<>(instrumentsById.values());
  }

  /** Returns whether reading the file with {@code known} would give the same result. */
  public boolean agreesWith(KnownNames known) {
    String base = known.baseCurrency();
    return (base.isEmpty()
            || statedCurrencies.stream().allMatch(text -> CurrencyCheck.isSpellingOf(text, base)))
        && known.instrumentsByName().keySet().stream().noneMatch(Registry::isId)
        && getInstruments().stream()
            .allMatch(instrument -> {
              Instrument registered = known.instrumentsByName().get(instrument.name());
              return registered == null || registered.withId(instrument.id()).equals(instrument);
            });
  }

  /** Gives {@code books} the ids of the registered names, and unused ones for the others. */
  public void resolveNames(KnownNames known, List<Book> books) {
    LongHashSet takenIds = new LongHashSet();
    takenIds.addAll(known.booksByKey().values());
    known.instrumentsByName().values().forEach(instrument -> takenIds.add(instrument.id()));
    replaceIds(
        books,
        instruments ->
            instruments.stream()
                .map(instrument ->
                    Objects.requireNonNullElseGet(
                        known.instrumentsByName().get(instrument.name()),
                        () ->
                            instrument.withId(
                                findFreeId(
                                    count -> Firm.computeInstrumentId(instrument, count),
                                    takenIds::add))))
                .toList(),
        bookNames ->
            bookNames.stream()
                .map(name ->
                    Objects.requireNonNullElseGet(
                        known.booksByKey().get(NameKind.BOOK.formatKey(name)),
                        () -> findFreeId(count -> Firm.computeBookId(name, count), takenIds::add)))
                .toList());
  }

  /** Registers the new names, gives {@code books} their ids, and returns whether any id changed. */
  public boolean registerNames(Registry registry, List<Book> books) {
    if (!baseCurrency.isEmpty()) {
      registry.setBaseCurrency(baseCurrency);
    }
    return replaceIds(
        books,
        instruments ->
            instruments.isEmpty() ? List.of() : registry.registerInstruments(instruments),
        registry::registerBooks);
  }

  private boolean replaceIds(
      List<Book> books,
      UnaryOperator<List<Instrument>> instrumentResolver,
      Function<List<String>, List<Long>> bookResolver) {
    Long2LongHashMap changedIds = new Long2LongHashMap(0);
    List<Instrument> instruments = getInstruments();
    List<Instrument> registered = instrumentResolver.apply(instruments);
    instrumentsById.clear();
    termsById.clear();
    for (int index = 0; index < instruments.size(); index++) {
      long id = registered.get(index).id();
      instrumentsById.put(id, registered.get(index));
      if (id != instruments.get(index).id()) {
        changedIds.put(instruments.get(index).id(), id);
      }
    }
    List<Book> namedBooks =
        books.stream().filter(book -> namesByBook.containsKey(book.getId())).toList();
    List<String> bookNames = namedBooks.stream().map(book -> formatBook(book.getId())).toList();
    List<Long> bookIds = bookResolver.apply(bookNames);
    boolean hasNewBookId = !bookIds.equals(namedBooks.stream().map(Book::getId).toList());
    namesByBook.clear();
    for (int index = 0; index < bookIds.size(); index++) {
      namedBooks.get(index).setId(bookIds.get(index));
      namesByBook.put(bookIds.get(index), bookNames.get(index));
    }
    books.forEach(book -> book.replaceInstruments(changedIds));
    return hasNewBookId || !changedIds.isEmpty();
  }

  boolean hasNames() {
    return hasInstruments() || !namesByBook.isEmpty();
  }

  boolean hasInstruments() {
    return !instrumentsById.isEmpty();
  }

  String getBaseCurrency() {
    return baseCurrency;
  }

  /** {@code newStatedCurrencies} are the codes and symbols of amounts in the base currency. */
  void setCurrencies(String newBaseCurrency, Set<String> newStatedCurrencies) {
    baseCurrency = newBaseCurrency;
    statedCurrencies = newStatedCurrencies;
  }

  public String formatBook(long id) {
    return Objects.requireNonNullElseGet(namesByBook.get(id), () -> Long.toString(id));
  }

  public Instrument getInstrument(long id) {
    return Objects.requireNonNullElseGet(instrumentsById.get(id), () -> Instrument.ofUnnamedId(id));
  }

  long addBook(String name) {
    return booksByKey.computeIfAbsent(
        NameKind.BOOK.formatKey(name),
        _ -> {
          long id =
              findFreeId(
                  count -> Firm.computeBookId(name, count),
                  candidate -> !namesByBook.containsKey(candidate));
          namesByBook.put(id, name);
          return id;
        });
  }

  Instrument addInstrument(Instrument instrument) {
    long id =
        findFreeId(
            count -> Firm.computeInstrumentId(instrument, count),
            candidate -> !instrumentsById.containsKey(candidate));
    Instrument added = instrument.withId(id);
    instrumentsById.put(id, added);
    return added;
  }

  private static long findFreeId(IntToLongFunction candidates, LongPredicate isFree) {
    return IntStream.iterate(0, count -> count + 1)
        .mapToLong(candidates)
        .filter(isFree)
        .findFirst()
        .orElseThrow();
  }
}
