package io.stategrid.risk;

/**
 * Suspends a source of a book, or removes it without a statement.
 *
 * @param sessionName the source's name; one line that is not empty
 * @param suspended whether the session may have reports for the book that are not booked
 */
public record SuspensionArguments(String sessionName, boolean suspended) {}
