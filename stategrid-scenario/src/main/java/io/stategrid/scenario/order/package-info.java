/** The order load of a worker, its simulated venue, and the checks of limits, halts and leaks. */
@NullMarked
package io.stategrid.scenario.order;

import org.jspecify.annotations.NullMarked;
