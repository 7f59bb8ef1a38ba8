package io.stategrid.risk;

/**
 * Begins or ends one session's suspension of a book.
 *
 * @param sessionName the key of the {@link VenueSession}; one line that is not empty
 * @param suspended whether the session may have reports for the book that are not booked
 */
public record SuspensionArguments(String sessionName, boolean suspended) {}
