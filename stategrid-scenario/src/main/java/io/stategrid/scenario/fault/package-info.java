/** Turns a fault schedule into actions on processes. Has no clock, thread or I/O of its own. */
@NullMarked
package io.stategrid.scenario.fault;

import org.jspecify.annotations.NullMarked;
