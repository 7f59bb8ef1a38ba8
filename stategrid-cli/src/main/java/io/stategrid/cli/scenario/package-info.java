/** The model of a scenario file, its parser and its validation. */
@NullMarked
package io.stategrid.cli.scenario;

import org.jspecify.annotations.NullMarked;
