/** The model of a scenario file, its parser and its validation. */
@NullMarked
package io.stategrid.scenario.definition;

import org.jspecify.annotations.NullMarked;
