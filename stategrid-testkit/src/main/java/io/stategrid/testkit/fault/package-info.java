/** Network faults and clock offsets for real processes. */
@NullMarked
package io.stategrid.testkit.fault;

import org.jspecify.annotations.NullMarked;
