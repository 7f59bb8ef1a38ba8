/** The clocks, sockets, shared memory, disk and system calls of Linux. */
@NullMarked
package io.stategrid.internal.platform.linux;

import org.jspecify.annotations.NullMarked;
