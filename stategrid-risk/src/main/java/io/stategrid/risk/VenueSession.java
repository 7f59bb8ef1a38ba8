package io.stategrid.risk;

import io.stategrid.Table;

/**
 * What a gateway must remember of its session with a venue. The row key is the session's name, and
 * only that gateway writes the row.
 *
 * @param connection how the session's current sequence of messages stands
 * @param sequenceStartMs when the gateway last reset its sequence numbers, which identifies that
 *     sequence
 * @param halted whether all its books have been halted, and none is known to have been resumed
 * @param bookCount the number of its rows in {@link Book#TABLE}
 */
public record VenueSession(
    Connection connection, long sequenceStartMs, boolean halted, int bookCount) {
  public static final Table<VenueSession> TABLE =
      Table.ofReplicasOnly("risk.sessions", VenueSession.class);

  /** The routing key of every row of both tables. */
  public static final long ROUTING_KEY = 0;

  /** How a sequence of messages stands. */
  public enum Connection {
    /** The session has not logged on since its sequence numbers started. */
    NEW,
    /** The venue may have sent messages that have not been processed. */
    LOGGED_ON,
    /** Every message up to the venue's logout has been processed. */
    LOGGED_OUT
  }

  /**
   * A book that a session has traded. The row key is the session's name, a slash and an index.
   *
   * @param book the book's routing key
   */
  public record Book(long book) {
    public static final Table<Book> TABLE = Table.ofReplicasOnly("risk.session_books", Book.class);
  }
}
