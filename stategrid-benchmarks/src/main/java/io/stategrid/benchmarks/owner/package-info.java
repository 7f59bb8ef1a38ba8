/** The cost of an update on its primary, on its backups and in the frames. */
@NullMarked
package io.stategrid.benchmarks.owner;

import org.jspecify.annotations.NullMarked;
