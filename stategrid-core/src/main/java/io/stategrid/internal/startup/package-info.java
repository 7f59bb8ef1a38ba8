/** Shortens a join, and has the hot paths compiled before the first load. */
@NullMarked
package io.stategrid.internal.startup;

import org.jspecify.annotations.NullMarked;
