/** Turns a fault schedule into actions on processes. Has no clock, thread or I/O of its own. */
@NullMarked
package io.stategrid.cli.fault;

import org.jspecify.annotations.NullMarked;
