/** Simulations whose topology, workload and faults are all drawn from one seed. */
@NullMarked
package io.stategrid.testkit.simulation.seeded;

import org.jspecify.annotations.NullMarked;
