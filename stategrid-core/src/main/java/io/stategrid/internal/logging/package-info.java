/** Keeps the application's log handlers off the threads that a member cannot do without. */
@NullMarked
package io.stategrid.internal.logging;

import org.jspecify.annotations.NullMarked;
