package io.stategrid.risk;

import java.util.List;

/**
 * The limits of a book, a desk or the firm, and what counts against them. An absent limit is {@link
 * LimitChange#NO_LIMIT}.
 *
 * @param worstCases a parent's books are read one after another
 * @param hasGrossAmount false for a book of an earlier release until it has a gross limit or a
 *     parent; its gross worst case is then unknown
 * @param books the books that count
 */
public record LimitUsage(
    long netLimit,
    long grossLimit,
    long maxOrderAmount,
    long collarBasisPoints,
    WorstCases worstCases,
    boolean hasGrossAmount,
    List<Long> books) {}
