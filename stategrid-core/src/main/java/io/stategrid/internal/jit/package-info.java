/** Limits the work of the JIT compiler, mostly by build steps. */
@NullMarked
package io.stategrid.internal.jit;

import org.jspecify.annotations.NullMarked;
