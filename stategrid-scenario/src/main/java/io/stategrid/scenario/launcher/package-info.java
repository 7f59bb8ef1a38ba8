/** Starts and controls the worker processes of one machine. */
@NullMarked
package io.stategrid.scenario.launcher;

import org.jspecify.annotations.NullMarked;
