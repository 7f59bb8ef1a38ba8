package io.stategrid.risk;

import java.util.Locale;

/**
 * What a limit or a halt applies to.
 *
 * @param id the book's or the desk's id; 0 for the firm
 */
public record RiskScope(Kind kind, long id) {
  /** The levels of the hierarchy. */
  public enum Kind {
    BOOK,
    DESK,
    FIRM
  }

  public static final RiskScope FIRM = new RiskScope(Kind.FIRM, 0);

  private static final String DESK_KEY_PREFIX = "DESK/";

  public RiskScope {
    if (kind == Kind.FIRM && id != 0) {
      throw new IllegalArgumentException("id=" + id + " must be 0 for the firm");
    }
  }

  public static RiskScope ofBook(long book) {
    return new RiskScope(Kind.BOOK, book);
  }

  public static RiskScope ofDesk(long desk) {
    return new RiskScope(Kind.DESK, desk);
  }

  long getRoutingKey() {
    return kind == Kind.BOOK ? id : Firm.KEY;
  }

  /** Returns the key of the scope's row in a table that has rows of several kinds. */
  String getRowKey() {
    return kind == Kind.DESK ? DESK_KEY_PREFIX + id : kind.name();
  }

  /** Reverses {@link #getRowKey} for a desk or the firm. */
  static RiskScope parseRowKey(String key) {
    return key.startsWith(DESK_KEY_PREFIX)
        ? ofDesk(Long.parseLong(key.substring(DESK_KEY_PREFIX.length())))
        : FIRM;
  }

  /** Returns {@link #toString} with the name in place of the id. */
  public String formatName(Registry registry) {
    return kind == Kind.FIRM ? toString() : formatLabel(registry.formatId(id));
  }

  @Override
  public String toString() {
    return kind == Kind.FIRM ? "firm" : formatLabel(Long.toString(id));
  }

  private String formatLabel(String name) {
    return kind.name().toLowerCase(Locale.ROOT) + "=" + name;
  }
}
