/**
 * The data model of seeded simulations and the oracle that checks every observation of it.
 *
 * <p>The oracle sees each execution of the model's processor, including those that a replaced
 * primary discards. The executions of one routing key form a tree, and the grid is correct if
 * everything that any client observes lies on one path of that tree, at the right time.
 */
@NullMarked
package io.stategrid.testkit.simulation.oracle;

import org.jspecify.annotations.NullMarked;
