package io.stategrid.cli.operator;

import io.stategrid.risk.AmountArguments;
import io.stategrid.risk.Instrument;
import io.stategrid.risk.LimitChange;
import io.stategrid.risk.NameKind;
import io.stategrid.risk.Registry;
import io.stategrid.risk.RiskModel;
import io.stategrid.risk.RiskScope;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stategrid set-limit}. */
@Command(
    name = "set-limit",
    description =
        "Changes the limits of a book, a desk or the firm, and the books of the latter two, in one"
            + " update. The value 'none' removes a limit.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class SetLimitCommand extends ControlCommand {
  /** A basis point is 0.01%. */
  static final int PERCENT_DECIMAL_PLACES = 2;

  private static final Pattern NUMBER = Pattern.compile("\\d+(\\.\\d+)?");

  @ArgGroup(multiplicity = "1")
  ScopeOptions scopeOptions;

  @Option(names = "--net", paramLabel = "AMOUNT", description = "The net limit, long and short.")
  @Nullable String netText;

  @Option(names = "--gross", paramLabel = "AMOUNT", description = "The gross limit.")
  @Nullable String grossText;

  @Option(names = "--max-order", paramLabel = "AMOUNT", description = "A book's largest order.")
  @Nullable String maxOrderText;

  @Option(
      names = "--collar",
      paramLabel = "PERCENT",
      description = "How far a book's order prices may be from the mark, such as 2.5%%.")
  @Nullable String collarText;

  @Option(
      names = "--position",
      paramLabel = "INSTRUMENT=QUANTITY",
      description = "A book's largest position, long or short. Repeatable.")
  List<String> positionTexts = new ArrayList<>();

  @Option(names = "--create", description = "Creates the book with --net if it has no limit yet.")
  boolean createsBook;

  @Option(
      names = "--add-books",
      split = ",",
      paramLabel = "BOOK",
      description =
          "Adds books to the desk, which this creates, or to the firm. No book leaves its desk."
              + " They then reject RESERVE and RESERVE_ORDER, and need an OrderChecker, which the"
              + " gateway uses.")
  List<String> addedBooks = new ArrayList<>();

  @Option(
      names = "--move-books",
      split = ",",
      paramLabel = "BOOK",
      description = "Works as --add-books, but takes each book out of its desk.")
  List<String> movedBooks = new ArrayList<>();

  @Option(
      names = "--remove-books",
      split = ",",
      paramLabel = "BOOK",
      description = "Removes books from the hierarchy. Their orders are refused.")
  List<String> removedBooks = new ArrayList<>();

  @Option(
      names = "--detach",
      description =
          "Lets a book outside the hierarchy grant RESERVE and RESERVE_ORDER, which no parent's"
              + " limit covers.")
  boolean detachesBook;

  @Override
  int executeSession(Session session) {
    Registry registry = session.registry();
    LimitChange change = parseChange(registry);
    String book = scopeOptions.book;
    if (book != null
        && !createsBook
        && !Registry.isId(book)
        && registry.findId(NameKind.BOOK, book) == null) {
      throw new IllegalArgumentException(
          "book=%s is not a registered name; pass --create for a new book".formatted(book));
    }
    if ((createsBook || detachesBook) && book == null) {
      throw new IllegalArgumentException("--create and --detach need --book");
    }
    // Before any name or book is created.
    change.checkScopeKind(book != null ? RiskScope.Kind.BOOK : RiskScope.Kind.DESK);
    RiskScope scope;
    if (createsBook && book != null) {
      scope = createBook(session, book);
    } else if (scopeOptions.desk != null
        && addedBooks.size() + movedBooks.size() > 0
        && !Registry.isId(scopeOptions.desk)) {
      if (registry.findId(NameKind.DESK, scopeOptions.desk) == null) {
        session.controls().checkNewDesk(change);
      }
      scope = RiskScope.ofDesk(registry.registerDesk(scopeOptions.desk));
    } else {
      scope = scopeOptions.getScope(registry);
    }
    if (detachesBook) {
      session.controls().detachBook(scope.id());
    }
    List<String> moves = describeMoves(session, scope);
    session.controls().changeLimits(scope, change);
    moves.forEach(session.output()::println);
    session.output().printf("Changed %s.%n", session.formatScope(scope));
    return 0;
  }

  private List<String> describeMoves(Session session, RiskScope target) {
    List<String> moves = new ArrayList<>();
    for (long book : parseBooks(session.registry(), movedBooks)) {
      RiskScope source = session.controls().findParent(book);
      if (source != null && !source.equals(target)) {
        moves.add(
            "Moved %s from %s to %s."
                .formatted(
                    session.formatScope(RiskScope.ofBook(book)),
                    session.formatScope(source),
                    session.formatScope(target)));
      }
    }
    return moves;
  }

  private static List<Long> parseBooks(Registry registry, List<String> names) {
    return names.stream().map(name -> registry.getBookId(name.strip())).toList();
  }

  private LimitChange parseChange(Registry registry) {
    if (Stream.of(netText, grossText, maxOrderText, collarText).allMatch(Objects::isNull)
        && Stream.of(positionTexts, addedBooks, movedBooks, removedBooks).allMatch(List::isEmpty)
        && !detachesBook) {
      throw new IllegalArgumentException(
          "pass a value to change, such as --net; 'stategrid limits' shows them");
    }
    LimitChange change = new LimitChange();
    parseLimit("--net", netText, RiskModel.DECIMAL_PLACES, change::setNetLimit);
    parseLimit("--gross", grossText, RiskModel.DECIMAL_PLACES, change::setGrossLimit);
    parseLimit("--max-order", maxOrderText, RiskModel.DECIMAL_PLACES, change::setMaxOrderAmount);
    parseLimit(
        "--collar",
        collarText == null ? null : collarText.replaceFirst("%$", ""),
        PERCENT_DECIMAL_PLACES,
        change::setPriceCollar);
    for (String text : positionTexts) {
      int index = text.lastIndexOf('=');
      if (index < 0) {
        throw new IllegalArgumentException("--position=" + text + " must be INSTRUMENT=QUANTITY");
      }
      Instrument instrument = registry.getInstrument(text.substring(0, index));
      parseLimit(
          "--position",
          text.substring(index + 1),
          instrument.quantityDecimalPlaces(),
          quantity -> change.setEncodedPositionLimit(instrument, quantity));
    }
    return change
        .addBooks(parseBooks(registry, addedBooks))
        .moveBooks(parseBooks(registry, movedBooks))
        .removeBooks(parseBooks(registry, removedBooks));
  }

  private RiskScope createBook(Session session, String name) {
    if (netText == null) {
      throw new IllegalArgumentException("--create needs --net");
    }
    long book =
        Registry.isId(name)
            ? session.registry().getBookId(name)
            : session.registry().registerBook(name);
    // The limit is 0 until the change sets it together with the others.
    session.grid().update(RiskModel.CREATE_BOOK, book, new AmountArguments(0)).getValueOrThrow();
    return RiskScope.ofBook(book);
  }

  private static void parseLimit(
      String option, @Nullable String text, int decimalPlaces, LongConsumer setter) {
    if (text == null) {
      return;
    }
    if (text.equalsIgnoreCase("none")) {
      setter.accept(LimitChange.NO_LIMIT);
      return;
    }
    BigDecimal value =
        NUMBER.matcher(text).matches()
            ? new BigDecimal(text).movePointRight(decimalPlaces).stripTrailingZeros()
            : null;
    if (value == null || value.scale() > 0 || value.toBigInteger().bitLength() >= Long.SIZE) {
      throw new IllegalArgumentException(
          ("%s=%s must be 'none', or a number from 0 to %s with at most %d decimal places and no"
                  + " thousands separators")
              .formatted(
                  option,
                  text,
                  BigDecimal.valueOf(Long.MAX_VALUE, decimalPlaces).toBigInteger(),
                  decimalPlaces));
    }
    setter.accept(value.longValueExact());
  }
}
