/** Starts and controls the worker processes of one machine. */
@NullMarked
package io.stategrid.cli.launcher;

import org.jspecify.annotations.NullMarked;
