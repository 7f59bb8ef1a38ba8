/** System calls through the C library. */
@NullMarked
package io.stategrid.internal.libc;

import org.jspecify.annotations.NullMarked;
