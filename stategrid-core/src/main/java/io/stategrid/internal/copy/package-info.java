/** A host's copy: its writer, the election of that writer, and the freshness proof of a read. */
@NullMarked
package io.stategrid.internal.copy;

import org.jspecify.annotations.NullMarked;
