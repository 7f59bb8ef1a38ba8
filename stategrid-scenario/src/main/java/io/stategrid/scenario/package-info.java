/** The commands that run and check scenarios. */
@NullMarked
package io.stategrid.scenario;

import org.jspecify.annotations.NullMarked;
