/** Monotonic time, provable bounds on the clocks of other hosts, and the tick interval. */
@NullMarked
package io.stategrid.internal.timing;

import org.jspecify.annotations.NullMarked;
