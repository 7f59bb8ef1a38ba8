/** The build step that keeps the JIT compiler's compilation units small. */
@NullMarked
package io.stategrid.internal.jit;

import org.jspecify.annotations.NullMarked;
