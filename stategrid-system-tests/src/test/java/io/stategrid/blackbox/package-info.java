/**
 * Records what real clients send and receive under faults, and checks it against the manual. It
 * uses only the public API, and shares no code with the product's own checkers. See {@code
 * docs/internals/black-box-check.md}.
 */
@NullMarked
package io.stategrid.blackbox;

import org.jspecify.annotations.NullMarked;
