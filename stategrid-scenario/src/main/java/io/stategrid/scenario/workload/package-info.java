/** The data set, the key samplers and the arrival times: pure functions of a scenario. */
@NullMarked
package io.stategrid.scenario.workload;

import org.jspecify.annotations.NullMarked;
