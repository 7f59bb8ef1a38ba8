package io.stategrid.cli.csv;

import io.stategrid.risk.Firm;
import io.stategrid.risk.FxRate;
import io.stategrid.risk.Instrument;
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
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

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

  public List<Instrument> getInstruments() {
    return new ArrayList<>(instrumentsById.values());
  }

  /** Returns whether reading the file with {@code known} would give the same result. */
  public boolean agreesWith(KnownNames known) {
    String base = known.baseCurrency();
    return (base.isEmpty()
            || statedCurrencies.stream().allMatch(text -> CurrencyCheck.isSpellingOf(text, base)))
        && known.instrumentsByName().keySet().stream()
            .noneMatch(name -> name.chars().noneMatch(Character::isLetter))
        && getInstruments().stream()
            .allMatch(instrument -> {
              Instrument registered = known.instrumentsByName().get(instrument.name());
              return registered == null || registered.withId(instrument.id()).equals(instrument);
            });
  }

  /** Registers the new names, and gives {@code books} the cluster's ids. */
  public void registerNames(Registry registry, List<Book> books) {
    if (!baseCurrency.isEmpty()) {
      registry.setBaseCurrency(baseCurrency);
    }
    Long2LongHashMap changedIds = new Long2LongHashMap(0);
    List<Instrument> instruments = getInstruments();
    List<Instrument> registered =
        instruments.isEmpty() ? List.of() : registry.registerInstruments(instruments);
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
    List<Long> bookIds = registry.registerBooks(bookNames);
    namesByBook.clear();
    for (int index = 0; index < bookIds.size(); index++) {
      namedBooks.get(index).setId(bookIds.get(index));
      namesByBook.put(bookIds.get(index), bookNames.get(index));
    }
    books.forEach(book -> book.replaceInstruments(changedIds));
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

  String formatBook(long id) {
    return Objects.requireNonNullElseGet(namesByBook.get(id), () -> Long.toString(id));
  }

  public Instrument getInstrument(long id) {
    return Objects.requireNonNullElseGet(instrumentsById.get(id), () -> Instrument.ofUnnamedId(id));
  }

  long addBook(String name) {
    return booksByKey.computeIfAbsent(
        NameKind.BOOK.formatKey(name),
        _ -> {
          long id = findFreeId(count -> Firm.computeBookId(name, count), namesByBook);
          namesByBook.put(id, name);
          return id;
        });
  }

  Instrument addInstrument(Instrument instrument) {
    long id = findFreeId(count -> Firm.computeInstrumentId(instrument, count), instrumentsById);
    Instrument added = instrument.withId(id);
    instrumentsById.put(id, added);
    return added;
  }

  private static long findFreeId(IntToLongFunction candidates, Long2ObjectHashMap<?> takenIds) {
    return IntStream.iterate(0, count -> count + 1)
        .mapToLong(candidates)
        .filter(id -> !takenIds.containsKey(id))
        .findFirst()
        .orElseThrow();
  }
}
