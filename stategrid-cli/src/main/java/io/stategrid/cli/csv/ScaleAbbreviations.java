package io.stategrid.cli.csv;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides by the adjacent words, whatever the punctuation between them, whether a word such as
 * {@code M} or {@code 000} in a title is a scale, and not an initial, a label or part of a number.
 */
final class ScaleAbbreviations {
  static final String ABBREVIATION = "(?i:k|m|mm|mn|mio|mil|mln|b|bn|bln|tn|trn)";
  static final String CURRENCY_NAME = "(?i:dollars?|euros?|pounds?|sterling|francs?|yen)";
  static final String FIGURE_NOUN =
      "(?i:amounts?|figures|numbers|values?|limits?|prices?|marks?|quantity|quantities|qty)";
  static final String MONTH = "jan|feb|mar|apr|may|ju[nl]|aug|sep|oct|nov|dec";

  private static final String THOUSANDS = "000";
  private static final Pattern WORD = Pattern.compile("[\\p{L}\\d]+|[\\p{Sc}\\uFFFD]");
  private static final Pattern CANDIDATE = Pattern.compile(ABBREVIATION + "|" + THOUSANDS);
  private static final String LABEL_NOUN =
      "(?i:(?:desk|book|fund|team|portfolio|account|group)s?|class|series)";

  /**
   * An initial before a surname, or the start of a word such as {@code k.lee} or {@code B-shares}.
   */
  private static final Pattern NAME =
      Pattern.compile(
          ".*\\b\\p{Lu}\\.? (?!(?i:" + MONTH + ")\\b)\\p{Lu}\\p{Ll}{2,}|.* \\w+[./-]\\w+");

  /** A word, and the punctuation and spaces before it. */
  private record Word(String separator, String text) {
    static final Word NONE = new Word("", "");

    boolean isCandidate() {
      return CANDIDATE.matcher(text).matches();
    }

    boolean isCurrency() {
      return text.matches(CURRENCY_NAME + "|\\uFFFD")
          // A capitalized code, such as "Bob" or "All", is an ordinary word.
          || (CurrencyCheck.isCurrency(text) && !text.matches("\\p{Lu}\\p{Ll}+|all"));
    }
  }

  private final List<Word> words = new ArrayList<>();

  private ScaleAbbreviations(String text) {
    int endIndex = 0;
    for (Matcher word = WORD.matcher(text); word.find(); endIndex = word.end()) {
      words.add(new Word(text.substring(endIndex, word.start()), word.group()));
    }
  }

  /** Returns the first scale in {@code text}, whose brackets must all be parentheses; else null. */
  static @Nullable String findScale(String text) {
    ScaleAbbreviations title = new ScaleAbbreviations(text);
    boolean hasOnlyUnits =
        title.words.stream().allMatch(word -> word.isCandidate() || word.isCurrency());
    for (int index = 0; index < title.words.size(); index++) {
      Word word = title.getWord(index);
      if (word.isCandidate()
          && (hasOnlyUnits || title.hasUnitContext(index))
          && !title.hasOtherMeaning(index)) {
        return word.text();
      }
    }
    return null;
  }

  private boolean hasUnitContext(int index) {
    Word previous = getWord(index - 1);
    Word word = getWord(index);
    Word next = getWord(index + 1);
    if (previous.isCurrency()
        || (previous.text().matches(FIGURE_NOUN)
            && !(previous.text() + word.separator()).equals("Mark "))
        || (previous.text().matches("(?i)units?|scale")
            && !getWord(index - 2).text().equalsIgnoreCase("business"))
        || (next.isCurrency() && next.separator().matches("[.-]? ?"))) {
      return true;
    }
    if (word.text().equals(THOUSANDS)) {
      return word.separator().endsWith("'");
    }
    // Initials and labels are in upper case, except within a user name or a file name.
    return word.text().matches("k|m|\\p{Ll}{2,}")
        && word.separator().length() > 1
        && (next.text().isEmpty() || next.separator().contains(" "));
  }

  private boolean hasOtherMeaning(int index) {
    Word previous = getWord(index - 1);
    Word word = getWord(index);
    Word next = getWord(index + 1);
    boolean isNumberPart =
        word.text().equals(THOUSANDS)
            ? previous.text().matches(".*\\d") && word.separator().matches("[ .']|, ?")
            : previous.text().matches("\\d{1,3}")
                && !isEndOfDateOrTime(index - 1)
                && word.separator().equals(" ");
    boolean isLabel =
        word.text().matches("\\p{Lu}+|b|" + THOUSANDS)
            && (isAfterLabelNoun(index)
                || (next.separator() + next.text()).matches(" " + LABEL_NOUN));
    boolean beginsName =
        NAME.matcher(word.separator() + word.text() + next.separator() + next.text()).matches()
            && !next.isCurrency();
    return isNumberPart
        || isLabel
        || beginsName
        || isCompoundPart(word.separator(), previous)
        || isCompoundPart(next.separator(), next);
  }

  private boolean isEndOfDateOrTime(int index) {
    Word previous = getWord(index - 1);
    Word number = getWord(index);
    return number.separator().matches("[-/:]")
        || (previous.separator() + previous.text() + number.separator() + number.text())
            .matches("\\.\\d\\d?\\.\\d\\d|.*\\b(?i:" + MONTH + ")\\p{L}*\\.? \\d\\d?");
  }

  /** Recognizes {@code Fund B USD}, but not {@code per book M USD} or {@code desk: K EUR}. */
  private boolean isAfterLabelNoun(int index) {
    return getWord(index - 1).text().matches(LABEL_NOUN)
        && !getWord(index - 2).text().matches("(?i)per|by|each")
        && getWord(index).separator().matches(getWord(index + 1).isCurrency() ? " " : ":? ");
  }

  /** Recognizes the other part of {@code M&A}, {@code p.m.} or {@code mm/dd}. */
  private static boolean isCompoundPart(String separator, Word word) {
    return separator.matches("[&./:'-]") && word.text().matches("\\p{L}{1,2}");
  }

  private Word getWord(int index) {
    return index >= 0 && index < words.size() ? words.get(index) : Word.NONE;
  }
}
