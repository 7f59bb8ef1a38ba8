/** One trading process of a run: a grid member and its load generator. */
@NullMarked
package io.stategrid.cli.worker;

import org.jspecify.annotations.NullMarked;
