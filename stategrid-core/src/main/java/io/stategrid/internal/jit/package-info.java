/** A build step that limits the work of the JIT compiler. No member runs it. */
@NullMarked
package io.stategrid.internal.jit;

import org.jspecify.annotations.NullMarked;
