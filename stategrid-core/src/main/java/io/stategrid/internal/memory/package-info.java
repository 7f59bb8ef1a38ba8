/**
 * Keeps the rows within {@code max_row_memory}, by rejecting the updates that would add to them.
 */
@NullMarked
package io.stategrid.internal.memory;

import org.jspecify.annotations.NullMarked;
