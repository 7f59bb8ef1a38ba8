/** Network faults and clock offsets for real processes. */
@NullMarked
package io.stategrid.scenario.injection;

import org.jspecify.annotations.NullMarked;
