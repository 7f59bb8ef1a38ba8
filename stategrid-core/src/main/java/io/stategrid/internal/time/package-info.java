/**
 * Elapsed time across failovers, stops and reboots, and the expiry of rows. This is the only
 * package that reads the wall clock, and only processors get its readings.
 */
@NullMarked
package io.stategrid.internal.time;

import org.jspecify.annotations.NullMarked;
