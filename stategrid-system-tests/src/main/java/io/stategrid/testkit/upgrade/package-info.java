/** Runs this build on archived data directories of released versions. */
@NullMarked
package io.stategrid.testkit.upgrade;

import org.jspecify.annotations.NullMarked;
