/** Monotonic time, and provable bounds on the clocks of other hosts. */
@NullMarked
package io.stategrid.internal.clock;

import org.jspecify.annotations.NullMarked;
