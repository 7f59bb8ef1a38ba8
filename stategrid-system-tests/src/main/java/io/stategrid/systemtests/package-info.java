/** The command that runs seeded simulations. */
@NullMarked
package io.stategrid.systemtests;

import org.jspecify.annotations.NullMarked;
