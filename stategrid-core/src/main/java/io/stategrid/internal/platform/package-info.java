/** The clock, network and shared memory of Linux, behind the interfaces that are simulated. */
@NullMarked
package io.stategrid.internal.platform;

import org.jspecify.annotations.NullMarked;
