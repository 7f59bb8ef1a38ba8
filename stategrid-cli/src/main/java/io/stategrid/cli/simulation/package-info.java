/** The command that runs seeded simulations. */
@NullMarked
package io.stategrid.cli.simulation;

import org.jspecify.annotations.NullMarked;
