/** JMH benchmarks of the row stores. */
@NullMarked
package io.stategrid.benchmarks.store;

import org.jspecify.annotations.NullMarked;
