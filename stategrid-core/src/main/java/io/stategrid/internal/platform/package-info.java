/** The interfaces of network, shared memory and disk, which Linux or a simulation implements. */
@NullMarked
package io.stategrid.internal.platform;

import org.jspecify.annotations.NullMarked;
