/** The cost of a day's execution ids in a running cluster. */
@NullMarked
package io.stategrid.benchmarks.executions;

import org.jspecify.annotations.NullMarked;
