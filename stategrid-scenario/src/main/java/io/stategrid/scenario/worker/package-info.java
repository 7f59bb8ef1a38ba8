/** One trading process of a run: a grid member and its load generator. */
@NullMarked
package io.stategrid.scenario.worker;

import org.jspecify.annotations.NullMarked;
