package io.stategrid.cli.csv;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One field of the header, and what it says about its column.
 *
 * @param currencies the currency codes and symbols in the title of an amount
 * @param unit a scale or unit that changes the figures, such as {@code 000s}; else null
 */
record ColumnTitle(
    int index, String text, Column column, List<String> currencies, @Nullable String unit) {
  private static final Pattern WORD =
      Pattern.compile("\\p{Lu}*+[\\p{L}&&\\P{Lu}]++|\\p{L}+|\\d+s?|[\\p{Sc}%\\uFFFD]");
  private static final Pattern PROFIT_AND_LOSS = Pattern.compile("(?i)\\bp ?[&/n] ?l\\b");
  private static final Pattern UNIT =
      Pattern.compile(
          "1?0{2,}s?|[kmb%\\u00a2\\uFFFD]|mm|mn|mio|bn|bps?|pct|percent|pence|cents|lots|contracts|(?:thousand|million|billion)s?");
  private static final Pattern PRICE =
      Pattern.compile("(?i)(?:(?:last|close|closing|market)[ _]?)?price(?: ?\\(.*\\))?");
  private static final Set<String> FILLER_WORDS = Set.of("in", "x", "shares", "units", "signed");

  /** A title that ends with one of these words names a label, a date or a past figure. */
  private static final Set<String> DESCRIPTIVE_LAST_WORDS =
      splitWords(
          """
          name description desc comment comments note notes remark remarks memo label tag id ref
          reference row index desk trader owner manager team strategy account portfolio fund entity
          broker custodian counterparty issuer sector industry region country location exchange
          venue mic symbol ticker isin cusip sedol ric figi source date time timestamp asof updated
          cost pnl company security analyst pm user client customer business division department
          office branch market rating tags gain loss change return weight
          beta bid ask close high low created modified timezone lei wkn valor bbg bloomberg
          """);

  private static final Set<String> DESCRIPTIVE_FIRST_WORDS =
      splitWords(
          "cost average avg entry previous prev realized unrealized realised unrealised updated"
              + " created modified purchase");

  /** Whole titles, some of which have a significant word that does not describe the figures. */
  private static final Set<String> DESCRIPTIVE_TITLES =
      Set.of(
          "price",
          "last price",
          "close price",
          "closing price",
          "trade price",
          "as of",
          "line",
          "short name",
          "long name",
          "short description",
          "long description",
          "business unit",
          "account type",
          "book type",
          "id type",
          "identifier type",
          "limit owner",
          "prev qty",
          "previous quantity");

  /** After another word, these leave its meaning unchanged, as in {@code Desk Code}. */
  private static final Set<String> SUFFIX_WORDS = splitWords("code number no");

  /** A title with one of these words describes the figures themselves, or a derivative. */
  private static final Set<String> SIGNIFICANT_WORDS =
      splitWords(
          """
          side sign direction long short buy sell limit quantity qty unit scale status state type
          factor rate multiplier size delta strike expiry expiration maturity coupon delete deleted
          currency ccy curr fx denomination
          """);

  static ColumnTitle parseTitle(int index, String text) {
    List<String> nameWords = new ArrayList<>();
    List<String> currencies = new ArrayList<>();
    String unit = null;
    List<String> words =
        WORD.matcher(PROFIT_AND_LOSS.matcher(text).replaceAll("pnl"))
            .results()
            .map(MatchResult::group)
            .toList();
    for (String word : words) {
      String lowerCaseWord = word.toLowerCase(Locale.ROOT);
      if (UNIT.matcher(lowerCaseWord).matches() || CurrencyCheck.isMinorUnit(word)) {
        unit = word;
      } else if (CurrencyCheck.isCurrency(word)) {
        currencies.add(word);
      } else if (!FILLER_WORDS.contains(lowerCaseWord)) {
        nameWords.add(lowerCaseWord);
      }
    }
    List<String> allWords = words.stream().map(word -> word.toLowerCase(Locale.ROOT)).toList();
    Column column = Column.findByCompactName(String.join("", allWords));
    if (column != null) {
      return new ColumnTitle(index, text, column, List.of(), null);
    }
    column = Column.findByCompactName(String.join("", nameWords));
    if (column != null && (column.isAmount() || currencies.isEmpty())) {
      return new ColumnTitle(index, text, column, currencies, unit);
    }
    if (PRICE.matcher(text).matches()) {
      return new ColumnTitle(index, text, Column.DESCRIPTION, currencies, unit);
    }
    // A unit or a currency does not change what a figure is, as in "Cost (USD)".
    column = classifyWords(allWords);
    if (column == Column.UNKNOWN && classifyWords(nameWords) == Column.DESCRIPTION) {
      column = Column.DESCRIPTION;
    }
    return new ColumnTitle(index, text, column, currencies, unit);
  }

  ColumnTitle withColumn(Column newColumn) {
    return new ColumnTitle(index, text, newColumn, currencies, unit);
  }

  /** Returns whether {@code name} is this title in any letter case, or the column's number. */
  boolean hasName(String name) {
    return text.equalsIgnoreCase(name) || name.equals(Integer.toString(index + 1));
  }

  /** Returns whether it is a price, which a market value can confirm as the mark. */
  boolean isPrice() {
    return PRICE.matcher(text).matches();
  }

  /** Returns the title for a message. */
  String formatName() {
    return text.isEmpty()
        ? "column " + (index + 1) + ", which has no title,"
        : "column " + FieldReader.quoteText(text);
  }

  /** Returns the option that makes an import ignore this column. */
  String formatIgnoreOption() {
    return "--ignore-column "
        + (text.isEmpty() ? Integer.toString(index + 1) : FieldReader.quoteText(text));
  }

  private static Column classifyWords(List<String> allWords) {
    if (allWords.isEmpty()) {
      return Column.UNKNOWN;
    }
    boolean hasSuffix = allWords.size() > 1 && SUFFIX_WORDS.contains(allWords.getLast());
    List<String> words = hasSuffix ? allWords.subList(0, allWords.size() - 1) : allWords;
    if (words.size() <= 2 && Column.findByCompactName(words.getLast()) == Column.CURRENCY) {
      return Column.CURRENCY;
    }
    if (DESCRIPTIVE_TITLES.contains(String.join(" ", words))) {
      return Column.DESCRIPTION;
    }
    boolean isDescriptive =
        DESCRIPTIVE_FIRST_WORDS.contains(words.getFirst())
            || DESCRIPTIVE_LAST_WORDS.contains(words.getLast());
    return isDescriptive && words.stream().noneMatch(SIGNIFICANT_WORDS::contains)
        ? Column.DESCRIPTION
        : Column.UNKNOWN;
  }

  private static Set<String> splitWords(String text) {
    return Set.of(text.strip().split("\\s+"));
  }
}
