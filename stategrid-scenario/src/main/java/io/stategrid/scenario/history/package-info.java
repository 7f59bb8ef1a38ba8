/**
 * Records what the callers of the risk model saw, and checks it against the grid's promises. Only
 * callers' observations and the recorder's own clock are used, never the grid's timestamps or
 * versions.
 */
@NullMarked
package io.stategrid.scenario.history;

import org.jspecify.annotations.NullMarked;
