package io.stategrid.cli.csv;

import static io.stategrid.cli.csv.ScaleAbbreviations.ABBREVIATION;
import static io.stategrid.cli.csv.ScaleAbbreviations.CURRENCY_NAME;
import static io.stategrid.cli.csv.ScaleAbbreviations.FIGURE_NOUN;

import de.siegmar.fastcsv.reader.CsvRecord;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses a header, or a line above it, that changes the meaning of the figures below. */
final class HeaderCheck {
  private static final String SYMBOL = "[\\p{Sc}\\uFFFD]";
  private static final Pattern SCALE =
      Pattern.compile(
          "(?i:\\b(?:(?:thousand|million|billion|lakh|crore)s?|hundreds|mio|mln|pence|cents|per"
              + " ?cent|in"
              + " (?:lots|contracts|pct|bps|1?[,.]?0{3})|(?:1[,.]?)?0{3}'?s|100s)\\b|\\bin"
              + " %|% of (?:par|face|nominal))|(?:[(x]|"
              + SYMBOL
              + "|\\b[A-Z]{3})\\h?(?:'0{3}|1,?0{3}\\)|0{3})(?![\\d.,])"
              + "|(?:"
              + SYMBOL
              + "|\\b(?:(?<code>[A-Z]{3}|[a-z]{3})|"
              + CURRENCY_NAME
              + "))[\\h,(-]*(?!(?i:b\\h(?:desk|books?))\\b)"
              + ABBREVIATION
              + "\\b(?!&)|\\bGB[pX]\\b"
              + "|(?i:\\bin\\h+(?:'0{3}|k|m|mm|mn|bn)(?![\\w&/-])|\\((?:k|m|mm|mn|bn)\\))"
              + "|\\b(?:x|(?i:per))\\h?10+\\b"
              + "|\\b"
              + FIGURE_NOUN
              + "\\h*[(:-]\\h*(?i:lots|contracts|pct|bps|[%p\\u00a2])(?=\\h*(?:[),;]|$))"
              + "|\\b(?i:(?:k|m|mm|mn|bn)(?:usd|eur|gbp|chf|jpy|sek|nok|dkk))\\b"
              + "|\\b(?:[TkKmM]|mm|mn|bn)(?<prefixedCode>[A-Z]{3})\\b|\\b[TkKmM]"
              + SYMBOL);

  /** A multiplication or a division in any notation, and abbreviated or foreign powers of ten. */
  private static final Pattern FACTOR =
      Pattern.compile(
          """
          (?ix) \\b(?:scaled?|scaling|multipl(?:y|ied)|divided?)\\b (?=\\h*(?:by\\b|down\\b|factor\\b|[:=]))
          | (?<![\\w*]) [x*\\u00d7\\u00f7] \\h? 1(?:[,.'\\h]?0)+\\b
          | (?<=\\p{L}) \\h?/\\h? 1(?:[,.'\\h]?0){2,}\\b
          | \\b10 \\h? (?:(?:\\^|\\*\\*)\\h?-?\\d|[\\u00b2\\u00b3\\u2074-\\u2079]) | \\b1e[-+]?\\d\\d?\\b
          | \\b(?:0{3}|zeroe?s) \\h+ (?:omitted|dropped)
          | (?<!business\\h) \\b(?:units?|factor|multiplier) \\h*(?:[:=]|of)?\\h* 1(?:[,.'\\h]?0)+\\b
          | \\b(?:mill?s?|bil|bln|mns|ths|thsd|thous?|tsd|mrd|mld|tausend|millionen|milliarden
              |milliers|milliards?|miles\\hde|millones|migliaia|milioni|duizend|miljoen|trillions?|lacs)\\b
          | [\\u5343\\u4e07\\u842c\\u5104\\u4ebf] [\\u5186\\u5143\\u682a\\u80a1]
          """);

  /** A power of 1,000 with any digit grouping. A scale and an amount cannot be told apart. */
  private static final Pattern POWER_OF_THOUSAND =
      Pattern.compile(
          "(?<!\\d|\\d[,.':])1(?:(?:,\\h|[,.'\\h\\uFFFD])?000)++(?:[.,]0{1,2})?+(?![,.']?\\d)");

  /** Says what the figures are stated in. Like a column, that is understood or refused. */
  private static final Pattern UNIT_STATEMENT =
      Pattern.compile(
          """
          (?ix) (?<!positions\\hand\\h)
          \\b%s
          (?:\\h+(?:is|are|stated|quoted|shown|given|expressed|reported|below)){0,3}
          [\\h:\\p{Ps}]+ (?:in|per) \\h+ (?:(?:whole|full|actual|the|us|u\\.s\\.|swiss|british|japanese)\\h+)?
          (?<unit>\\p{Sc}|[^\\h,.;:\\p{Pe}]+)
          """
              .formatted(FIGURE_NOUN));

  private static final Pattern NEUTRAL_UNIT =
      Pattern.compile(
          """
          (?ix) units?|shares?|dollars|euros?|pounds|sterling|francs|yen|base|reporting|\\uFFFD
          |books?|desk|account|portfolio|trader|instrument|position|force|effect|use|this|\\d\\d?/.*
          |20\\d\\d(?:-.*)?
          """);

  /** A word after a statement's unit scales it, unless it begins another phrase or a date. */
  private static final Pattern UNIT_SUFFIX =
      Pattern.compile(
          """
          (?ix) (?:\\h+sterling)?+ \\h*+ (?:per\\h+)?+
          (?!(?:and|as|at|by|for|from|on|with|only|unless|except|equivalent|currency|dated|valid|eod|page)\\b
              | 20\\d\\d(?!00)[01]\\d[0-3]\\d\\b
              | (?:%1$s)\\p{L}*\\.?\\h\\d
              | \\d\\d?(?:[./-]\\d\\d?[./-] | \\w*[\\h-](?:%1$s)))
          (?<suffix>[\\p{L}\\d][^\\h,.;:\\p{Pe}]*)
          """
              .formatted(ScaleAbbreviations.MONTH));

  private static final Pattern SCALABLE_UNIT =
      Pattern.compile(CURRENCY_NAME + "|(?i:units|shares)");

  private static final Pattern CURRENCY =
      Pattern.compile(
          "(?:\\b(?i:in|currency:?)\\h+|(?:\\(|\\b"
              + FIGURE_NOUN
              + ":\\h*)(?!ALL|TOP))([A-Z]{2}[A-Za-z])\\b");

  /** The start of a header field that describes all figures, and not a column of its own. */
  private static final Pattern NOTE_START =
      Pattern.compile(
          "[\\h(*'#]*(?:(?:(?i:notes?|all|in|units?|scale)|000s?|"
              + FIGURE_NOUN
              + ")\\b|(?<currency>\\p{Sc}|[A-Z]{3}))");

  private static final Pattern SHORTS_ONLY =
      Pattern.compile("(?is)(?!.*\\blongs?\\b).*\\b(?:short positions|shorts)\\b.*");

  private HeaderCheck() {}

  /** Checks one line above the header. */
  static void checkPreamble(CsvLayout layout, CsvRecord record, CurrencyCheck currencies) {
    if (Column.REQUIRED.stream()
                .map(column -> layout.getField(record, column))
                .filter(HeaderCheck::isNumber)
                .count()
            >= Column.REQUIRED.size() - 1
        || (isNumber(layout.getField(record, Column.QUANTITY))
            && isNumber(layout.getField(record, Column.MARK_PRICE)))
        || (isNumber(layout.getField(record, Column.BOOK))
            && isNumber(layout.getField(record, Column.LIMIT)))) {
      throw new IllegalArgumentException(
          "a row of figures is above the header; move the header to the top");
    }
    checkScale(record.getFields());
    String text = normalizePunctuation(String.join(" ", record.getFields()));
    if (SHORTS_ONLY.matcher(text).matches() && !layout.hasColumn(Column.SIDE)) {
      throw new IllegalArgumentException(
          "the text above the header says that the positions are short; make their quantities"
              + " negative, and remove it");
    }
    CURRENCY
        .matcher(text)
        .results()
        .map(match -> match.group(1))
        .filter(code -> CurrencyCheck.isCurrency(code) || CurrencyCheck.isMinorUnit(code))
        .forEach(code -> currencies.addCurrency(code, record.getStartingLineNumber()));
  }

  /** Checks a line of text below the rows. */
  static void checkFooter(CsvRecord record) {
    try {
      checkScale(record.getFields());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "the text below the rows may give a unit or a scale. If it does not, pass --footer-rows",
          e);
    }
  }

  static void checkTitle(CsvLayout layout, ColumnTitle title, CurrencyCheck currencies) {
    boolean isUsed = title.column().compareTo(Column.NAME_PART) < 0;
    String unit = title.unit();
    if (isUsed && unit != null) {
      throw new IllegalArgumentException(
          title.formatName()
              + " "
              + (unit.charAt(0) == FieldReader.REPLACEMENT_CHARACTER
                  ? FieldReader.ENCODING_ERROR
                  : "has the unit %s; convert its figures to whole units, and remove that from the title"
                      .formatted(FieldReader.quoteText(unit))));
    }
    if (title.column() == Column.UNKNOWN && isNote(title.text())) {
      try {
        checkScale(List.of(title.text()));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "%s gives the unit of the figures; convert them to whole units, and remove it. If it applies only to that column, pass %s"
                .formatted(title.formatName(), title.formatIgnoreOption()),
            e);
      }
    }
    if (title.column().isAmount()) {
      title
          .currencies()
          .forEach(currency ->
              currencies.addCurrency(currency, layout.header().getStartingLineNumber()));
    }
  }

  private static boolean isNote(String text) {
    Matcher start = NOTE_START.matcher(normalizePunctuation(text));
    return start.lookingAt()
        && (start.group("currency") == null || CurrencyCheck.isCurrency(start.group("currency")));
  }

  /** Reduces brackets, dashes, apostrophes and spaces to the one form that the patterns expect. */
  private static String normalizePunctuation(String text) {
    return text.replaceAll("[_\\v]", " ")
        .replaceAll("[\\p{Ps}<]\\h*", "(")
        .replaceAll("\\h?[\\p{Pe}>]", ")")
        .replaceAll("\\p{Pd}", "-")
        .replaceAll("[`\\u00b4\\u2018\\u2019]", "'");
  }

  private static void checkScale(List<String> rawFields) {
    List<String> fields = rawFields.stream().map(HeaderCheck::normalizePunctuation).toList();
    String text = String.join(" ", fields);
    Matcher scale = SCALE.matcher(text);
    // A match whose code is no currency may overlap the next one.
    for (int index = 0; scale.find(index); index = scale.start() + 1) {
      String code = scale.group(scale.group("code") == null ? "prefixedCode" : "code");
      if (code == null || CurrencyCheck.isCurrency(code)) {
        throw createUnitError(scale.group());
      }
    }
    Matcher factor = FACTOR.matcher(text);
    if (factor.find()) {
      throw createUnitError(factor.group());
    }
    Matcher power = POWER_OF_THOUSAND.matcher(String.join(", ", fields));
    if (power.find()) {
      throw new IllegalArgumentException(
          "the text above the header is ambiguous: it either gives the unit %s or another number; convert any scaled figures to whole units, and remove it. If it is no unit, pass --ignore-preamble"
              .formatted(FieldReader.quoteText(power.group())));
    }
    // A file name is no sentence, so statements are read as written.
    for (Matcher statement = UNIT_STATEMENT.matcher(String.join(" ", rawFields));
        statement.find(); ) {
      String unit = statement.group("unit");
      if (CurrencyCheck.isMinorUnit(unit)
          || !(CurrencyCheck.isCurrency(unit) || NEUTRAL_UNIT.matcher(unit).matches())) {
        throw createUnitError(statement.group());
      }
    }
    rawFields.forEach(HeaderCheck::checkUnitSuffixes);
    String abbreviation = ScaleAbbreviations.findScale(String.join(", ", fields));
    if (abbreviation != null) {
      throw createUnitError(abbreviation);
    }
  }

  private static boolean isScalableUnit(String unit) {
    return CurrencyCheck.isCurrency(unit) || SCALABLE_UNIT.matcher(unit).matches();
  }

  private static void checkUnitSuffixes(String text) {
    for (Matcher statement = UNIT_STATEMENT.matcher(text); statement.find(); ) {
      String unit = statement.group("unit");
      Matcher suffix = UNIT_SUFFIX.matcher(text).region(statement.end(), text.length());
      if (isScalableUnit(unit)
          && suffix.lookingAt()
          && !NEUTRAL_UNIT.matcher(suffix.group("suffix")).matches()) {
        throw createUnitError(statement.group() + suffix.group());
      }
    }
  }

  private static IllegalArgumentException createUnitError(String unit) {
    return new IllegalArgumentException(
        "the text above the header gives the unit %s; convert the figures to whole units, and remove it. If it is no unit, pass --ignore-preamble"
            .formatted(FieldReader.quoteText(unit)));
  }

  private static boolean isNumber(String text) {
    return DecimalSeparator.POINT.matches(text) || DecimalSeparator.COMMA.matches(text);
  }
}
