/** The failure detector, and the planners that change the members and the partition table. */
@NullMarked
package io.stategrid.internal.coordinator;

import org.jspecify.annotations.NullMarked;
